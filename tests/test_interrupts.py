import subprocess
import sys

SCRIPT = """
import contextlib, signal, time
from choiceledger.cli.interrupts import interrupt_on_termination

with contextlib.suppress(KeyboardInterrupt), interrupt_on_termination():
    try:
        with contextlib.suppress(KeyboardInterrupt):
            signal.raise_signal(signal.SIGTERM)
        print("discarded")
        time.sleep(60)
        print("never interrupted")
    finally:
        signal.raise_signal(signal.SIGINT)
        print("cleaned up")
"""


def test_discarded_interrupt_is_repeated_and_spares_the_cleanup():
    output = subprocess.check_output([sys.executable, "-c", SCRIPT], text=True)
    assert output.splitlines() == ["discarded", "cleaned up"]
