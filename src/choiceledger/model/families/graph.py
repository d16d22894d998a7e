"""Records arithmetic on symbolic values, and differentiates it.

Equal operations are recorded once, and each belongs to the outermost loop that its operands allow.
There is no branch, so the work cannot depend on a diary's values.
"""

from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from enum import IntEnum, auto
from functools import partial, reduce
from typing import Any, NamedTuple

# A number, an array or a `Value`.
Operand = Any
# `Graph.apply_operator` for symbolic values, or `arithmetic.apply_operator` for arrays.
Apply = Callable[..., Operand]

# Below this Box-Cox exponent, the quotient's derivative would lose over half of its digits.
_MIN_EXPONENT = 1e-7
_MIN_DIVISOR = 1e-60


class Opcode(IntEnum):
    """An operation on the operands a, b and c, or a load of the input with a given index."""

    ADD = auto()
    SUBTRACT = auto()
    MULTIPLY = auto()
    DIVIDE = auto()
    MAXIMUM = auto()
    SHIFT = auto()  # The maximum, where it cancels out of the result. It has no derivative.
    SQRT = auto()
    EXP = auto()
    EXP_NEGATIVE = auto()  # exp(a), for an a of at most 0.
    EXPM1 = auto()  # exp(a) - 1, with the relative precision of a.
    LOG = auto()
    SELECT = auto()  # b if a > 0, else c
    SUM_OVER_TRIPS = auto()  # It runs for each trip, and its result is available afterwards.
    LOAD_CONSTANT = auto()
    LOAD_PARAMETER = auto()
    LOAD_INPUT = auto()
    LOAD_FEATURE = auto()


class Stage(IntEnum):
    """When an operation on one row runs."""

    BEFORE_TRIPS = auto()
    TRIP = auto()
    AFTER_TRIPS = auto()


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
    """constants maps each number to its input index."""

    def __init__(self) -> None:
        self.nodes: list[Node] = []
        self.constants: dict[float, int] = {}
        self._indexes: dict[Node, int] = {}

    def load_input(self, opcode: Opcode, input_index: int) -> Value:
        stage = Stage.TRIP if opcode == Opcode.LOAD_FEATURE else Stage.BEFORE_TRIPS
        return self._add_node(Node(opcode, stage, (), input_index))

    def apply_operator(self, operator: str, *operands: Operand) -> Value:
        """operator is that of an `Operation`, or the name of an `Opcode` in lower case."""
        values = [self.convert_operand(operand) for operand in operands]
        if operator == "power":
            return self._expand_power(values[0], operands[1])
        if operator == "boxcox":
            return self._expand_box_cox(*values)
        if operator == "logaddexp":
            return self._expand_logsum(values)
        indexes, stage = tuple(item.index for item in values), max(item.stage for item in values)
        return self._add_node(Node(Opcode[operator.upper()], stage, indexes))

    def convert_operand(self, operand: Operand) -> Value:
        if isinstance(operand, Value):
            return operand
        input_index = self.constants.setdefault(float(operand), len(self.constants))
        return self.load_input(Opcode.LOAD_CONSTANT, input_index)

    def sum_over_trips(self, operand: Operand) -> Value:
        node = Node(Opcode.SUM_OVER_TRIPS, Stage.TRIP, (self.convert_operand(operand).index,))
        return replace(self._add_node(node), stage=Stage.AFTER_TRIPS)

    def list_dependencies(self, indexes: Sequence[int]) -> list[int]:
        """Return indexes and their nodes' dependencies, each just before its first use."""
        order, pending = dict[int, None](), list(reversed(indexes))
        while pending:
            if missing := [x for x in self.nodes[pending[-1]].operands if x not in order]:
                pending.append(missing[0])
            else:
                order[pending.pop()] = None
        return list(order)

    def differentiate_sum(self, term: Value, variables: Sequence[Value]) -> list[Operand]:
        """Return the derivatives of the sum of term over the trips, in reverse mode."""
        nodes, varying = self.nodes[: term.index + 1], {item.index for item in variables}
        for index, node in enumerate(nodes):
            if node.opcode != Opcode.SHIFT and not varying.isdisjoint(node.operands):
                varying.add(index)
        # An unavailable alternative's term may be undefined, and 0 times NaN is NaN.
        selected = [
            x.operands[1] for x in nodes if x.opcode == Opcode.SELECT and x.stage == Stage.TRIP
        ]
        guarded = {x: nodes[x] for x in self.list_dependencies(selected)}
        if not any(
            x.opcode in _PARTIAL_FUNCTIONS and x.stage == Stage.TRIP for x in guarded.values()
        ):
            guarded.clear()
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
                elif index in guarded:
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
            case (Opcode.EXP | Opcode.EXP_NEGATIVE,):
                return (adjoint * result,)
            case (Opcode.EXPM1,):
                return (adjoint * result + adjoint,)
            case (Opcode.LOG,):
                return (adjoint / a,)
            case Opcode.SELECT, _, _:
                return 0.0, apply("select", a, adjoint, 0.0), apply("select", a, 0.0, adjoint)
        raise AssertionError(f"{node.opcode!r} has no derivative")

    def _expand_logsum(self, values: Sequence[Value]) -> Value:
        if len(values) == 1:
            return values[0]
        if len(values) == 2:  # One of the two exponentials would be 1.
            difference = values[0] - values[1]
            ratio = self.apply_operator(
                "exp_negative", 0.0 - self.apply_operator("maximum", difference, 0.0 - difference)
            )
            return self.apply_operator("maximum", *values) + self.apply_operator("log", ratio + 1.0)
        peak = reduce(partial(self.apply_operator, "shift"), values)
        terms = (self.apply_operator("exp_negative", value - peak) for value in values)
        return peak + self.apply_operator("log", sum(terms))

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
        """Near an exponent of 0, continue the quotient along its tangent."""
        margin = exponent * exponent - _MIN_EXPONENT**2
        divisor = self.apply_operator("select", margin, exponent, _MIN_EXPONENT)
        distance = self.apply_operator("select", margin, 0.0, exponent - _MIN_EXPONENT)
        quotient = self.apply_operator("expm1", logarithm * divisor) * (1.0 / divisor)
        return quotient + logarithm * logarithm * (0.5 * distance)

    def _add_node(self, node: Node) -> Value:
        if node not in self._indexes:
            self._indexes[node] = len(self.nodes)
            self.nodes.append(node)
        return Value(self, self._indexes[node], node.stage)
