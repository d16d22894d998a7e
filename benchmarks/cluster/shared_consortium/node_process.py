"""Runs one production node: `python -m` this module, with the cluster's directory and its name.

It imports nothing that a node does not, so that its memory is that of a real one.
"""

import logging
import random
import sys
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.cluster import tracing
from benchmarks.cluster.shared_consortium.scenario import Scenario
from choiceledger.node.core import NodeCore
from choiceledger.protocol.messages import NodeAnswer
from choiceledger.simulation.cluster import Cluster

FLIP_MESSAGE = "Injected a bit flip"
# Flips start once this file exists in the cluster's directory.
FLIP_MARKER_NAME = "flips-enabled"


def flip_bit(content):
    flipped, index = bytearray(content), random.randrange(8 * len(content))
    flipped[index // 8] ^= 1 << index % 8
    logging.getLogger(__name__).warning("%s at bit %d", FLIP_MESSAGE, index)
    return flipped


def install_bit_flips(probability, marker_path):
    """Corrupt this fraction of the answers: half before the node's own check, and half after it."""

    def is_flip_due():
        return random.random() < probability / 2 and marker_path.exists()

    @tracing.wrap_function(NodeCore, "finish_task")
    def finish_task(original, core, task, noised_sum):
        if noised_sum is not None and is_flip_due():
            noised_sum = np.frombuffer(flip_bit(noised_sum.tobytes()), np.int64)
        original(core, task, noised_sum)

    @tracing.wrap_function(NodeCore, "__init__")
    def initialize(original, core, name, signer, store, checkpoint, send, *arguments):
        def send_message(message):
            is_answer = isinstance(message, NodeAnswer) and message.masked_words
            if is_answer and is_flip_due():
                message = replace(message, masked_words=bytes(flip_bit(message.masked_words)))
            send(message)

        original(core, name, signer, store, checkpoint, send_message, *arguments)


def run_node(directory, name):
    scenario = Scenario.load(directory)
    if name in scenario.list_faulty_names():
        install_bit_flips(scenario.flip_probability, directory / FLIP_MARKER_NAME)
    tracing.run_production_node(Cluster.load(directory), name)


if __name__ == "__main__":
    run_node(Path(sys.argv[1]), sys.argv[2])
