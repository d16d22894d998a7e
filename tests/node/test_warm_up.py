"""What a node loads at its start. journal/node-memory.md has the cost of each module."""

import subprocess
import sys

import pytest

SCRIPT = """
import sys
import choiceledger.node.process
choiceledger.node.process.preload_node()
print(*sys.modules)
"""


@pytest.mark.skipif(sys.platform != "linux", reason="elsewhere the node itself compiles")
def test_node_loads_neither_the_compiler_nor_a_large_library():
    module_names = subprocess.check_output([sys.executable, "-c", SCRIPT], text=True).split()
    large_names = {"numba.np.linalg", "scipy.linalg", "scipy.stats", "pandas", "pyarrow"}
    assert not large_names.intersection(module_names)
