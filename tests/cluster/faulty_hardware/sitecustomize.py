"""Makes a process miscompute while a file named FAULT.PID exists in $FAULT_DIRECTORY.

Python imports this at every start if its directory is on PYTHONPATH. PID may also be the parent's.
"""

import os
from pathlib import Path

from choiceledger.model.data import columns
from choiceledger.operator.workers import masking
from choiceledger.relay import aggregation


def add_fault(module, function_name, fault_name, corrupt):
    function, directory = getattr(module, function_name), Path(os.environ["FAULT_DIRECTORY"])

    def call_function(*arguments):
        paths = [directory / f"{fault_name}.{each}" for each in (os.getpid(), os.getppid())]
        result = function(*arguments)
        return corrupt(result) if any(path.exists() for path in paths) else result

    setattr(module, function_name, call_function)


add_fault(columns, "apply_operator", "arithmetic", lambda values: 1.01 * values)
add_fault(aggregation, "pack_words", "sum", lambda words: bytes([words[0] ^ 128]) + words[1:])
add_fault(masking, "sum_masks", "share", lambda words: words ^ 2**31)
