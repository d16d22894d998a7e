import os
import signal
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from choiceledger.simulation.local.processes import PidFile, get_state, stop_processes
from tests.cluster.harness import wait_until

WORKSPACE_OWNER = """
import subprocess, time
from choiceledger.simulation.local.workspace import open_workspace

with open_workspace() as workspace:
    # The shell exits at once, so the sleeper is an orphan in another session.
    pid = subprocess.check_output(
        "sleep 600 >/dev/null & echo $!",
        shell=True, env=workspace.environment, start_new_session=True, text=True,
    )
    (workspace.directory / "file").touch()
    print(pid.strip(), workspace.directory, flush=True)
    time.sleep(600)
"""


@pytest.fixture
def sleeper():
    with subprocess.Popen(["sleep", "600"]) as process:
        yield process
        process.kill()


def test_pid_file_ignores_a_zombie(tmp_path, sleeper):
    pid_file = PidFile(tmp_path / "pid")
    assert pid_file.find_process() is None
    pid_file.record_process(sleeper.pid)
    process = pid_file.find_process()
    assert process.pid == sleeper.pid
    os.kill(sleeper.pid, signal.SIGKILL)
    wait_until(lambda: process.status() == psutil.STATUS_ZOMBIE)
    assert pid_file.find_process() is None


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux reports such a zombie")
def test_zombie_with_a_live_thread_is_running():
    source = (
        "import ctypes, threading, time;"
        "threading.Thread(target=time.sleep, args=[600]).start();"
        "ctypes.CDLL(None).pthread_exit(0)"
    )
    with subprocess.Popen([sys.executable, "-c", source]) as child:
        process = psutil.Process(child.pid)
        wait_until(lambda: process.status() == psutil.STATUS_ZOMBIE)
        state = get_state(process)
        child.kill()
    assert state == "running"


def test_pid_file_ignores_a_reused_pid(tmp_path, sleeper):
    pid_file = PidFile(tmp_path / "pid")
    pid_file.record_process(sleeper.pid)
    start_time = float(pid_file.path.read_text().split()[1])
    pid_file.path.write_text(f"{sleeper.pid} {start_time - 1}")
    assert pid_file.find_process() is None


def test_paused_process_is_terminated(sleeper):
    process = psutil.Process(sleeper.pid)
    process.suspend()
    wait_until(lambda: get_state(process) == "paused")
    stop_processes([process])
    assert sleeper.poll() == -signal.SIGTERM


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_workspace_ends_with_its_owner_and_spares_other_processes(signal_number, sleeper):
    command = [sys.executable, "-c", WORKSPACE_OWNER]
    with subprocess.Popen(
        command,
        stdout=subprocess.PIPE,
        text=True,
        start_new_session=True,
        # A background job of a shell inherits SIGINT as ignored.
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    ) as owner:
        pid, directory = owner.stdout.readline().rstrip().split(maxsplit=1)
        member = psutil.Process(int(pid))
        os.killpg(owner.pid, signal_number)
    wait_until(lambda: not Path(directory).exists())
    assert get_state(member) == "stopped"
    assert sleeper.poll() is None
