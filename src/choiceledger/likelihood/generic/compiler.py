"""Compiles a `Graph` to machine code, whose lanes hold the *columns*: candidates, draws or both.

LLVM only selects instructions and allocates registers, which takes tens of milliseconds for an
ordinary model, and grows linearly with its size. See journal/compiled-models.md.
"""

import ctypes
from collections.abc import Sequence

import numpy as np
from llvmlite import binding
from numba import config
from numpy.typing import NDArray

from choiceledger.likelihood.generic.instructions import LANE_COUNT
from choiceledger.likelihood.generic.loops import write_function
from choiceledger.likelihood.kernel.simd import CPU_FEATURES
from choiceledger.likelihood.subnormals import flush_subnormals
from choiceledger.model.families.graph import Graph, Operand
from choiceledger.model.formulas import Array

_SIGNATURE = ctypes.CFUNCTYPE(None, *[ctypes.c_void_p] * 6, *[ctypes.c_int64] * 4)
_VECTOR_BYTES = 8 * LANE_COUNT


class Program:
    """The machine code that computes results from a graph's parameters, inputs and features."""

    def __init__(self, graph: Graph, results: Sequence[Operand], input_count: int) -> None:
        self._input_count, self._result_count = input_count, len(results)
        indexes = [graph.convert_operand(item).index for item in results]
        self.source, self._scratch_count = write_function(graph, indexes, input_count)
        # The engine owns the code.
        self._engine = binding.create_mcjit_compiler(
            binding.parse_assembly(self.source), create_target_machine()
        )
        self._engine.finalize_object()
        self._function = _SIGNATURE(self._engine.get_function_address("run"))

    def run_columns(
        self, parameters: Array, inputs: Array, features: Array, trip_ranges: NDArray[np.int64]
    ) -> Array:
        """Return shape (n, result_count, L), for n rows and L columns.

        Args:
            parameters: shape (1 or L, parameter_count).
            inputs: shape (n, input_count, L).
            features: shape (trip_count, feature_count).
            trip_ranges: shape (n, 2), each row's first trip and the one after its last.
        """
        row_count, input_count, column_count = inputs.shape
        assert (input_count, trip_ranges.shape) == (self._input_count, (row_count, 2))
        assert len(parameters) in (1, column_count)
        width = -(-column_count // LANE_COUNT)
        # Spare lanes repeat the last column. A vector of each parameter is adjacent to the next's.
        columns = np.minimum(np.arange(width * LANE_COUNT), column_count - 1)
        indexes = columns if len(parameters) != 1 else np.zeros(LANE_COUNT, np.int64)
        vectors = (
            parameters[indexes]
            .reshape(len(indexes) // LANE_COUNT, LANE_COUNT, parameters.shape[1])
            .mT
        )
        results = np.empty((row_count, self._result_count, len(columns)))
        arrays = [
            np.ascontiguousarray(vectors, np.float64),
            np.ascontiguousarray(
                inputs.take(columns, axis=2) if column_count % LANE_COUNT else inputs, np.float64
            ),
            np.ascontiguousarray(features, np.float64),
            np.ascontiguousarray(trip_ranges, np.int64),
            results,
        ]
        if results.size:
            step = parameters.shape[1] * (len(parameters) > 1)
            scratch = np.empty((self._scratch_count + 1, LANE_COUNT))
            addresses = [x.ctypes.data for x in arrays]
            addresses.append(-(-scratch.ctypes.data // _VECTOR_BYTES) * _VECTOR_BYTES)
            with flush_subnormals():
                self._function(*addresses, row_count * width, width, step, features.shape[1])
        return results[..., :column_count]


def create_target_machine() -> binding.TargetMachine:
    """Return one for the processor that Numba compiles for."""
    binding.initialize_native_target()
    binding.initialize_native_asmprinter()
    return binding.Target.from_default_triple().create_target_machine(
        config.CPU_NAME or binding.get_host_cpu_name(), CPU_FEATURES, opt=1, jit=True
    )
