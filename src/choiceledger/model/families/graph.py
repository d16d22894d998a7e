"""Records arithmetic on symbolic values, and turns it into instructions for `interpreter`.

A program has no branch, so its work cannot depend on a diary's values. Equal operations are
recorded once, and each runs in the outermost loop that its operands allow.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from enum import IntEnum, auto
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

# A number, an array or a `Value`.
Operand = Any
# `Graph.apply_operator` for symbolic values, or `arithmetic.apply_operator` for arrays.
Apply = Callable[..., Operand]

# Below this argument, five terms of the series of expm1(x) / x are exact to 1e-13.
_MAX_SERIES_ARGUMENT = 0.01


class Opcode(IntEnum):
    """An instruction writes one register from the registers a, b and c, or from input number a."""

    ADD = auto()
    SUBTRACT = auto()
    MULTIPLY = auto()
    MULTIPLY_ADD = auto()  # a * b + c
    DIVIDE = auto()
    MAXIMUM = auto()
    SQRT = auto()
    EXP_DIFFERENCE = auto()  # exp(a - b)
    LOG = auto()
    SELECT = auto()  # b if a > 0, else c
    CLEAR = auto()
    ACCUMULATE = auto()  # The target is a, and b is added to it.
    LOAD_CONSTANT = auto()
    LOAD_PARAMETER = auto()
    LOAD_RESIDENT_INPUT = auto()
    LOAD_DRAW = auto()
    LOAD_FEATURE = auto()


class Stage(IntEnum):
    """When an instruction runs: once per call, resident, block of draws, or trip in a block."""

    CALL = 0
    RESIDENT = 1
    BEFORE_TRIPS = 2
    TRIP = 3
    AFTER_TRIPS = 4


_INPUT_STAGES = {
    Opcode.LOAD_CONSTANT: Stage.CALL,
    Opcode.LOAD_PARAMETER: Stage.CALL,
    Opcode.LOAD_RESIDENT_INPUT: Stage.RESIDENT,
    Opcode.LOAD_DRAW: Stage.BEFORE_TRIPS,
    Opcode.CLEAR: Stage.BEFORE_TRIPS,
    Opcode.LOAD_FEATURE: Stage.TRIP,
}


class Program(NamedTuple):
    """Stage s runs instructions[starts[s]:starts[s + 1]], each (opcode, target, a, b, c)."""

    instructions: NDArray[np.uint32]
    starts: NDArray[np.int64]
    constants: NDArray[np.float64]
    register_count: int
    result_register: int


class _Node(NamedTuple):
    opcode: Opcode
    stage: Stage
    operands: tuple[int, ...] = ()
    input_index: int = 0


@dataclass(frozen=True, eq=False)
class Value:
    """The result of node number index, which is available from stage on."""

    graph: "Graph"
    index: int
    stage: Stage

    def __add__(self, other: Operand) -> "Value":
        return self if other == 0 else self.graph.apply_operator("add", self, other)

    def __mul__(self, other: Operand) -> "Value":
        return self if other == 1 else self.graph.apply_operator("multiply", self, other)

    __radd__, __rmul__ = __add__, __mul__

    def __sub__(self, other: Operand) -> "Value":
        return self.graph.apply_operator("subtract", self, other)

    def __rsub__(self, other: Operand) -> "Value":
        return self.graph.apply_operator("subtract", other, self)

    def __truediv__(self, other: Operand) -> "Value":
        return self.graph.apply_operator("divide", self, other)

    def __rtruediv__(self, other: Operand) -> "Value":
        return self.graph.apply_operator("divide", other, self)


class Graph:
    def __init__(self) -> None:
        self._nodes: list[_Node] = []
        self._indexes: dict[_Node, int] = {}
        self._constants: dict[float, int] = {}

    def load_input(self, opcode: Opcode, input_index: int) -> Value:
        return self._add_node(_Node(opcode, _INPUT_STAGES[opcode], (), input_index))

    def apply_operator(self, operator: str, *operands: Operand) -> Value:
        """operator is that of an `Operation`, or the name of an `Opcode` in lower case."""
        values = [self._convert_operand(operand) for operand in operands]
        if operator == "power":
            return self._expand_power(values[0], operands[1])
        if operator == "boxcox":
            return self._expand_box_cox(*values)
        indexes, stage = tuple(item.index for item in values), max(item.stage for item in values)
        if operator == "exp":
            argument = self._nodes[indexes[0]]
            if argument.opcode != Opcode.SUBTRACT:
                argument = self._nodes[(values[0] - 0.0).index]
            return self._add_node(_Node(Opcode.EXP_DIFFERENCE, stage, argument.operands))
        if operator == "add":
            for first, second in (indexes, indexes[::-1]):
                if (node := self._nodes[first]).opcode == Opcode.MULTIPLY and node.stage == stage:
                    fused_operands = (*node.operands, second)
                    return self._add_node(_Node(Opcode.MULTIPLY_ADD, stage, fused_operands))
        return self._add_node(_Node(Opcode[operator.upper()], stage, indexes))

    def sum_over_trips(self, value: Value) -> Value:
        total = self.load_input(Opcode.CLEAR, value.index)
        self._add_node(_Node(Opcode.ACCUMULATE, Stage.TRIP, (total.index, value.index)))
        return replace(total, stage=Stage.AFTER_TRIPS)

    def build_program(self, result: Value) -> Program:
        """A register is reused after its value's last use, unless another stage reads it."""
        order, last_uses = self._schedule_nodes(result), {}
        for index, node in order:
            for operand in node.operands:
                last_uses[operand] = index if self._nodes[operand].stage == node.stage else None
        registers: dict[int, int] = {}
        free_registers, rows = list(reversed(range(len(order)))), []
        for index, node in order:
            sources = [registers[operand] for operand in node.operands] or [node.input_index]
            is_in_place = node.opcode == Opcode.ACCUMULATE
            registers[index] = sources[0] if is_in_place else free_registers.pop()
            rows.append([node.opcode, registers[index], *sources, 0, 0][:5])
            free_registers += {registers[i] for i in node.operands if last_uses[i] == index}
        return Program(
            np.array(rows, np.uint32),
            np.searchsorted([node.stage for _, node in order], np.arange(len(Stage) + 1)),
            np.array(list(self._constants), np.float64),
            max(registers.values()) + 1,
            registers[result.index],
        )

    def _schedule_nodes(self, result: Value) -> list[tuple[int, _Node]]:
        """Return the nodes that result needs, by stage and then in the order of recording."""
        required = {result.index}
        for index, node in reversed(list(enumerate(self._nodes))):
            if index in required or node.opcode == Opcode.ACCUMULATE:
                required.update((index, *node.operands))
        nodes = [(index, self._nodes[index]) for index in sorted(required)]
        return sorted(nodes, key=lambda item: item[1].stage)

    def _expand_power(self, base: Value, exponent: Operand) -> Value:
        """A positive integer exponent allows a negative base."""
        if isinstance(exponent, Value) or exponent < 1 or exponent % 1:
            return self.apply_operator("exp", exponent * self.apply_operator("log", base))
        result = base
        for bit in f"{int(exponent):b}"[1:]:
            result = result * result * (base if bit == "1" else 1)
        return result

    def _expand_box_cox(self, logarithm: Value, exponent: Value) -> Value:
        argument, series = logarithm * exponent, self._convert_operand(1 / math.factorial(5))
        for order in (4, 3, 2, 1):
            series = series * argument + 1 / math.factorial(order)
        quotient = (self.apply_operator("exp", argument) - 1.0) * (1.0 / exponent)
        margin = _MAX_SERIES_ARGUMENT**2 - argument * argument
        return self.apply_operator("select", margin, logarithm * series, quotient)

    def _convert_operand(self, operand: Operand) -> Value:
        if isinstance(operand, Value):
            return operand
        input_index = self._constants.setdefault(float(operand), len(self._constants))
        return self.load_input(Opcode.LOAD_CONSTANT, input_index)

    def _add_node(self, node: _Node) -> Value:
        if node not in self._indexes:
            self._indexes[node] = len(self._nodes)
            self._nodes.append(node)
        return Value(self, self._indexes[node], node.stage)
