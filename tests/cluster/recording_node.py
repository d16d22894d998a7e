"""`python -m tests.cluster.recording_node DIRECTORY FILE` runs a node and records what it sends."""

import sys
from pathlib import Path

from choiceledger.base.runtime import run_process
from choiceledger.node.process import run_node
from choiceledger.transport.links import _TlsLink


def main(directory: Path, recording_path: Path) -> None:
    send_frame = _TlsLink.send
    with recording_path.open("wb", buffering=0) as recording:

        def record_and_send_frame(link, frame):
            recording.write(frame)
            send_frame(link, frame)

        _TlsLink.send = record_and_send_frame
        run_process(run_node(directory))


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
