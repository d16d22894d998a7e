"""Makes a process half work while a file named FAULT.PID exists in $FAULT_DIRECTORY.

Python imports this at every start if its directory is on PYTHONPATH.
"""

import os
import time
from pathlib import Path

from choiceledger.consensus.sqlite_storage import SqliteLogStorage
from choiceledger.node.scoring.scorer import Scorer
from choiceledger.operator.core import OperatorCore

WRITE_SECONDS, SLOWDOWN_FACTOR = 0.5, 50
write, receive_from_relay = SqliteLogStorage.write, OperatorCore.receive_from_relay
compute_noised_sum = Scorer.compute_noised_sum


def has_fault(name):
    return Path(os.environ["FAULT_DIRECTORY"], f"{name}.{os.getpid()}").exists()


def write_slowly(*arguments):
    if has_fault("slow_writes"):
        time.sleep(WRITE_SECONDS)
    write(*arguments)


def receive_unless_dropped(*arguments):
    if not has_fault("no_relays"):
        receive_from_relay(*arguments)


def compute_slowly(*arguments):
    start_time = time.monotonic()
    for result in compute_noised_sum(*arguments):
        end_time = start_time + SLOWDOWN_FACTOR * (time.monotonic() - start_time)
        while has_fault("hang") or (has_fault("slow") and time.monotonic() < end_time):
            time.sleep(0.02)
        yield result
        start_time = time.monotonic()


SqliteLogStorage.write, OperatorCore.receive_from_relay = write_slowly, receive_unless_dropped
Scorer.compute_noised_sum = compute_slowly
