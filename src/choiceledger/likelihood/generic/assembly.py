"""Turns a `Graph` into the instructions that `interpreter` runs."""

from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from choiceledger.model.families.graph import Graph, Node, Opcode, Operand, Stage


class Program(NamedTuple):
    """Stage s runs instructions[starts[s]:starts[s + 1]], each (opcode, target, i, a, b, c)."""

    instructions: NDArray[np.uint32]
    starts: NDArray[np.int64]
    constants: NDArray[np.float64]
    register_count: int
    result_registers: NDArray[np.int64]


def assemble_program(graph: Graph, results: Sequence[Operand]) -> Program:
    """A register is reused after its value's last use, unless another stage reads it."""
    result_indexes = [graph.convert_operand(item).index for item in results]
    order, last_uses = _schedule_nodes(graph.nodes, result_indexes), {}
    for index, node in order:
        for operand in node.operands:
            last_uses[operand] = index if graph.nodes[operand].stage == node.stage else None
    last_uses |= dict.fromkeys(result_indexes)
    use_counts = Counter(operand for _, node in order for operand in node.operands)
    registers: dict[int, int] = {}
    free_registers, rows = list(reversed(range(len(order)))), []
    previous_index = -1
    for index, node in order:
        sources = [registers[operand] for operand in node.operands]
        free_registers += {registers[i] for i in node.operands if last_uses[i] == index}
        if (original := graph.nodes[index]).opcode == Opcode.ACCUMULATE:
            registers[index] = registers[original.operands[0]]
        else:
            registers[index] = free_registers.pop()
        opcode = node.opcode
        if opcode == Opcode.MULTIPLY_FEATURE_ADD and node.operands[1] == previous_index:
            opcode = Opcode.CONTINUE_SUM
        rows.append([opcode, registers[index], node.input_index, *sources, 0, 0, 0][:6])
        has_one_use = use_counts[index] == 1 and last_uses[index] is not None
        previous_index = index if has_one_use else -1
    rows.append([Opcode.CLEAR, 0, 0, 0, 0, 0])  # It is read, but not run.
    return Program(
        np.array(rows, np.uint32),
        np.searchsorted([node.stage for _, node in order], np.arange(len(Stage) + 1)),
        np.array(list(graph.constants), np.float64),
        max(registers.values()) + 1,
        np.array([registers[index] for index in result_indexes]),
    )


def _schedule_nodes(nodes: list[Node], result_indexes: list[int]) -> list[tuple[int, Node]]:
    """Return the fused nodes that the results need, by stage, with a stage's inputs first."""
    required, order = set(result_indexes), []
    for index, node in reversed(list(enumerate(nodes))):
        if index in required or (node.opcode == Opcode.ACCUMULATE and node.operands[0] in required):
            order.append((index, _fuse_operands(nodes, node)))
            required.update(order[-1][1].operands)
    return sorted(order, key=lambda x: (x[1].stage, x[1].opcode != Opcode.LOAD_INPUT, x[0]))


def _fuse_operands(nodes: list[Node], node: Node) -> Node:
    """Return an instruction that also does the multiplication or the load that node reads."""
    pairs = node.operands, node.operands[::-1]
    if node.opcode == Opcode.MULTIPLY:
        for first, second in pairs:
            if (feature := nodes[first]).opcode == Opcode.LOAD_FEATURE:
                return Node(Opcode.MULTIPLY_FEATURE, node.stage, (second,), feature.input_index)
    if node.opcode not in (Opcode.ADD, Opcode.ACCUMULATE):
        return node
    for first, second in reversed(pairs):
        if nodes[first].opcode == Opcode.MULTIPLY and nodes[first].stage == node.stage:
            product = _fuse_operands(nodes, nodes[first])
            is_plain = product.opcode == Opcode.MULTIPLY
            opcode = Opcode.MULTIPLY_ADD if is_plain else Opcode.MULTIPLY_FEATURE_ADD
            return product._replace(opcode=opcode, operands=(*product.operands, second))
    return node._replace(opcode=Opcode.ADD)
