"""`python -m tests.cluster.delayed_node DIRECTORY FILE`: a node that stalls while FILE exists."""

import sys
import time
from pathlib import Path

from choiceledger.base.runtime import run_process
from choiceledger.node import process


def main(directory, flag_path):
    sample_noise = process.sample_checked_noise

    def sample_noise_slowly(*arguments):
        while flag_path.exists():
            time.sleep(0.05)
        return sample_noise(*arguments)

    process.sample_checked_noise = sample_noise_slowly
    run_process(process.run_node(directory))


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
