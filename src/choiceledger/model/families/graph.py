"""Records arithmetic on symbolic values, and differentiates it.

Equal operations are recorded once, and each belongs to the outermost loop that its operands allow.
There is no branch, so the work cannot depend on a diary's values.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from enum import IntEnum, auto
from typing import Any, NamedTuple

# A number, an array or a `Value`.
Operand = Any
# `Graph.apply_operator` for symbolic values, or `arithmetic.apply_operator` for arrays.
Apply = Callable[..., Operand]

# Below this argument, five terms of the series of expm1(x) / x are exact to 1e-13.
_MAX_SERIES_ARGUMENT = 0.01
_MIN_DIVISOR = 1e-60


class Opcode(IntEnum):
    """An instruction writes one register from the registers a, b and c, or from input number i."""

    ADD = auto()
    SUBTRACT = auto()
    MULTIPLY = auto()
    DIVIDE = auto()
    MAXIMUM = auto()
    SQRT = auto()
    EXP_DIFFERENCE = auto()  # exp(a - b)
    EXPM1 = auto()  # exp(a) - 1, with the relative precision of a. It has no derivative.
    LOG = auto()
    LOGADDEXP = auto()  # log(exp(a) + exp(b))
    SELECT = auto()  # b if a > 0, else c
    CLEAR = auto()
    LOAD_CONSTANT = auto()
    LOAD_PARAMETER = auto()
    LOAD_INPUT = auto()
    LOAD_FEATURE = auto()
    # Only in a graph. It becomes an addition of b whose target is a.
    ACCUMULATE = auto()
    # Only in a program.
    MULTIPLY_ADD = auto()  # a * b + c
    MULTIPLY_FEATURE = auto()  # a * feature i
    MULTIPLY_FEATURE_ADD = auto()  # a * feature i + b
    # The same, with the result of the previous instruction as b. That result is never stored.
    CONTINUE_SUM = auto()


class Stage(IntEnum):
    """When an instruction runs: once for all rows, or for each row or trip."""

    CALL = 0
    BEFORE_TRIPS = 1
    TRIP = 2
    AFTER_TRIPS = 3


_INPUT_STAGES = {
    Opcode.LOAD_CONSTANT: Stage.CALL,
    Opcode.LOAD_PARAMETER: Stage.CALL,
    Opcode.LOAD_INPUT: Stage.BEFORE_TRIPS,
    Opcode.CLEAR: Stage.BEFORE_TRIPS,
    Opcode.LOAD_FEATURE: Stage.TRIP,
}
_PARTIAL_FUNCTIONS = Opcode.DIVIDE, Opcode.LOG, Opcode.SQRT


class Node(NamedTuple):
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
        return self if other == 0 else self.graph.apply_operator("subtract", self, other)

    def __rsub__(self, other: Operand) -> "Value":
        return self.graph.apply_operator("subtract", other, self)

    def __truediv__(self, other: Operand) -> "Value":
        return self.graph.apply_operator("divide", self, other)

    def __rtruediv__(self, other: Operand) -> "Value":
        return self.graph.apply_operator("divide", other, self)


class Graph:
    """constants maps each number to its input index.

    Without is_differentiable, it records cheaper formulas whose derivatives would be inaccurate.
    """

    def __init__(self, is_differentiable: bool = True) -> None:
        self._is_differentiable = is_differentiable
        self.nodes: list[Node] = []
        self.constants: dict[float, int] = {}
        self._indexes: dict[Node, int] = {}

    def load_input(self, opcode: Opcode, input_index: int) -> Value:
        return self._add_node(Node(opcode, _INPUT_STAGES[opcode], (), input_index))

    def apply_operator(self, operator: str, *operands: Operand) -> Value:
        """operator is that of an `Operation`, or the name of an `Opcode` in lower case."""
        values = [self.convert_operand(operand) for operand in operands]
        if operator == "power":
            return self._expand_power(values[0], operands[1])
        if operator == "boxcox":
            return self._expand_box_cox(*values)
        if operator == "exp":
            return self.apply_operator("exp_difference", values[0], 0.0)
        indexes, stage = tuple(item.index for item in values), max(item.stage for item in values)
        return self._add_node(Node(Opcode[operator.upper()], stage, indexes))

    def convert_operand(self, operand: Operand) -> Value:
        if isinstance(operand, Value):
            return operand
        input_index = self.constants.setdefault(float(operand), len(self.constants))
        return self.load_input(Opcode.LOAD_CONSTANT, input_index)

    def sum_over_trips(self, operand: Operand) -> Value:
        value = self.convert_operand(operand)
        total = self.load_input(Opcode.CLEAR, value.index)
        self._add_node(Node(Opcode.ACCUMULATE, Stage.TRIP, (total.index, value.index)))
        return replace(total, stage=Stage.AFTER_TRIPS)

    def differentiate_sum(self, term: Value, variables: Sequence[Value]) -> list[Operand]:
        """Return the derivatives of the sum of term over the trips, in reverse mode."""
        nodes, varying = self.nodes[: term.index + 1], {item.index for item in variables}
        for index, node in enumerate(nodes):
            if not varying.isdisjoint(node.operands):
                varying.add(index)
        # An unavailable alternative's term may be undefined, and 0 times NaN is NaN.
        has_undefined = any(x.opcode in _PARTIAL_FUNCTIONS and x.stage == Stage.TRIP for x in nodes)
        adjoints: defaultdict[int, Operand] = defaultdict(float, {term.index: 1.0})
        trip_adjoints: defaultdict[int, Operand] = defaultdict(float)
        for index, node in reversed(list(enumerate(nodes))):
            if index in trip_adjoints:
                adjoints[index] += self.sum_over_trips(trip_adjoints[index])
            if index not in adjoints or not node.operands:
                continue
            parts = self._differentiate_node(index, adjoints[index])
            for operand, part in zip(node.operands, parts, strict=True):
                if operand not in varying:
                    continue
                if node.stage != Stage.TRIP or nodes[operand].stage == Stage.TRIP:
                    adjoints[operand] += part
                elif has_undefined:
                    trip_adjoints[operand] += self.apply_operator(
                        "select", part * part + 1, part, 0
                    )
                else:
                    trip_adjoints[operand] += part
        return [adjoints[item.index] for item in variables]

    def _differentiate_node(self, index: int, adjoint: Operand) -> tuple[Operand, ...]:
        """Return adjoint times the node's derivative by each of its operands."""
        node, apply = self.nodes[index], self.apply_operator
        result, a, *others = (Value(self, i, self.nodes[i].stage) for i in (index, *node.operands))
        match node.opcode, *others:
            case Opcode.ADD, _:
                return adjoint, adjoint
            case Opcode.SUBTRACT, _:
                return adjoint, 0.0 - adjoint
            case Opcode.MULTIPLY, b:
                return adjoint * b, adjoint * a
            case Opcode.DIVIDE, b:
                return (part := adjoint / b), 0.0 - part * result
            case Opcode.MAXIMUM, b:
                return (part := apply("select", a - b, adjoint, 0.0)), adjoint - part
            case (Opcode.SQRT,):
                return (0.5 * adjoint / apply("maximum", result, _MIN_DIVISOR),)
            case Opcode.EXP_DIFFERENCE, _:
                return (part := adjoint * result), 0.0 - part
            case (Opcode.LOG,):
                return (adjoint / a,)
            case Opcode.LOGADDEXP, _:
                return (part := adjoint * apply("exp_difference", a, result)), adjoint - part
            case Opcode.SELECT, _, _:
                return 0.0, apply("select", a, adjoint, 0.0), apply("select", a, 0.0, adjoint)
        raise AssertionError(f"{node.opcode!r} has no derivative")

    def _expand_power(self, base: Value, exponent: Operand) -> Value:
        """A constant integer exponent allows a negative base. Any other power of 0 is 0."""
        if isinstance(exponent, Value) or exponent % 1:
            magnitude = self.apply_operator("maximum", base, 0.0 - base)
            # 0 times base keeps NaN, and the logarithm of 1 keeps the derivatives finite.
            nonzero = self.apply_operator("select", magnitude, base, 1.0)
            power = self.apply_operator("exp", exponent * self.apply_operator("log", nonzero))
            return self.apply_operator("select", magnitude, power, base * 0.0)
        result = base if exponent else base * 0.0 + 1.0
        for bit in f"{int(abs(exponent)):b}"[1:]:
            result = result * result * (base if bit == "1" else 1)
        return result if exponent >= 0 else 1.0 / result

    def _expand_box_cox(self, logarithm: Value, exponent: Value) -> Value:
        is_nonzero = exponent * exponent - _MIN_DIVISOR
        if not self._is_differentiable:
            divisor = self.apply_operator("select", is_nonzero, exponent, math.sqrt(_MIN_DIVISOR))
            return self.apply_operator("expm1", logarithm * divisor) * (1.0 / divisor)
        argument, series = logarithm * exponent, self.convert_operand(1 / math.factorial(5))
        for order in (4, 3, 2, 1):
            series = series * argument + 1 / math.factorial(order)
        divisor = self.apply_operator("select", is_nonzero, exponent, 1.0)
        quotient = (self.apply_operator("exp", argument) - 1.0) * (1.0 / divisor)
        margin = _MAX_SERIES_ARGUMENT**2 - argument * argument
        return self.apply_operator("select", margin, logarithm * series, quotient)

    def _add_node(self, node: Node) -> Value:
        if node not in self._indexes:
            self._indexes[node] = len(self.nodes)
            self.nodes.append(node)
        return Value(self, self._indexes[node], node.stage)
