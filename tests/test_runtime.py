"""Which faults stop a server process, and how it logs them."""

import json
import subprocess
import sys

import pytest

PROGRAM = """
import asyncio, gc
from choiceledger.base import runtime
from choiceledger.errors import ChoiceLedgerError

def fail(error):
    raise error

async def fail_task():
    raise UnicodeError("cause")

async def main():
    loop = asyncio.get_running_loop()
    {statement}
    for _ in range(5):
        await asyncio.sleep(0)
        gc.collect()

runtime.run_process(main())
"""


@pytest.mark.parametrize(
    ("statement", "expected"),
    [
        ("loop.create_task(fail_task())", (0, "warning", False)),
        ("loop.create_future().set_exception(OSError('cause'))", (0, "warning", False)),
        ("loop.call_soon(fail, AssertionError('cause'))", (1, "error", True)),
        ("fail(ChoiceLedgerError('cause'))", (1, "error", False)),
        (
            "loop.create_task(fail_task()).add_done_callback(runtime.raise_task_exception)",
            (1, "error", True),
        ),
    ],
)
def test_only_faults_of_the_state_stop_the_process_and_all_are_json(statement, expected):
    command = [sys.executable, "-c", PROGRAM.format(statement=statement)]
    result = subprocess.run(command, capture_output=True, text=True)
    [record] = map(json.loads, result.stderr.splitlines())
    assert (result.returncode, record["level"], "exception" in record) == expected
    assert "cause" in record["message"]
