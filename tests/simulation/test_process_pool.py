import subprocess
import sys

SCRIPT = """
from choiceledger.simulation.local.process_pool import map_in_processes
map_in_processes(exec, ["import time; print(flush=True); time.sleep(60)"] * 2, process_count=2)
"""


def test_workers_exit_when_their_parent_is_killed():
    process = subprocess.Popen(
        [sys.executable, "-c", SCRIPT], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0
    )
    assert [process.stdout.readline(), process.stdout.readline()] == [b"\n", b"\n"]
    process.kill()
    # The pipe reaches its end only when every worker has exited.
    assert process.communicate(timeout=30)[0] == b""
