"""Writes a `Graph` as an LLVM function: loops over rows, columns and trips, without another branch.

One trip's operations are a chain of hundreds of cycles, too long for a processor to overlap with
the next trip's. So they are cut into *segments*, each with its own loop over a chunk of trips. A
value that another segment reads passes through scratch memory in the first-level cache.
"""

from collections.abc import Sequence

from choiceledger.likelihood.generic.instructions import (
    DECLARATIONS,
    FLOATS,
    InstructionWriter,
    Vector,
)
from choiceledger.model.families.graph import Graph, Opcode, Stage

_CHUNK_TRIP_COUNT = 16
# In instructions. A segment's invariant operands then fit in the registers.
_SEGMENT_SIZE = 24
_SIZES = {
    Opcode.EXP: 18,
    Opcode.EXP_NEGATIVE: 16,
    Opcode.EXPM1: 18,
    Opcode.LOG: 20,
    Opcode.DIVIDE: 4,
}
_LOADS = Opcode.LOAD_CONSTANT, Opcode.LOAD_PARAMETER, Opcode.LOAD_INPUT, Opcode.LOAD_FEATURE

# One pass evaluates one row's next LANE_COUNT columns. width counts a row's passes.
_FUNCTION = """{declarations}
@zeros = global {floats} zeroinitializer
define void @run(ptr %all_parameters, ptr %all_inputs, ptr %features, ptr %ranges, ptr %all_results,
    ptr %scratch, i64 %pass_count, i64 %width, i64 %parameter_step, i64 %feature_count) nounwind {{
entry:
  br label %before
before:
  %pass = phi i64 [0, %entry], [%next_pass, %after]
  %row = udiv i64 %pass, %width
  %column = urem i64 %pass, %width
  %parameter_index = mul i64 %column, %parameter_step
  %parameters = getelementptr {floats}, ptr %all_parameters, i64 %parameter_index
  %row_start = mul i64 %row, %width
  %input_start = mul i64 %row_start, {input_count}
  %input_index = add i64 %input_start, %column
  %inputs = getelementptr {floats}, ptr %all_inputs, i64 %input_index
  %result_start = mul i64 %row_start, {result_count}
  %result_index = add i64 %result_start, %column
  %results = getelementptr {floats}, ptr %all_results, i64 %result_index
  %first_address = getelementptr [2 x i64], ptr %ranges, i64 %row, i64 0
  %end_address = getelementptr [2 x i64], ptr %ranges, i64 %row, i64 1
  %first_trip = load i64, ptr %first_address
  %end_trip = load i64, ptr %end_address
  {before}
  br label %test
test:
  %chunk_start = phi i64 [%first_trip, %before], [%chunk_end, %chunk_done]
  %remaining_count = sub i64 %end_trip, %chunk_start
  %has_trip = icmp sgt i64 %remaining_count, 0
  br i1 %has_trip, label %chunk, label %after
chunk:
  %is_last = icmp slt i64 %remaining_count, {chunk_size}
  %trip_count = select i1 %is_last, i64 %remaining_count, i64 {chunk_size}
  %chunk_end = add i64 %chunk_start, %trip_count
  %feature_start = mul i64 %chunk_start, %feature_count
  %chunk_features = getelementptr double, ptr %features, i64 %feature_start
  %chunk_scratch_end = getelementptr {floats}, ptr %scratch, i64 %trip_count
  {loops}
  br label %chunk_done
chunk_done:
  br label %test
after:
  {after}
  %next_pass = add i64 %pass, 1
  %has_pass = icmp slt i64 %next_pass, %pass_count
  br i1 %has_pass, label %before, label %exit
exit:
  ret void
}}
"""
_LOOP = """br label %start{name}
start{name}:
  {start}
  br label %loop{name}
loop{name}:
  %features{name} = phi ptr [%chunk_features, %start{name}], [%next_features{name}, %loop{name}]
  %scratch{name} = phi ptr [%scratch, %start{name}], [%next_scratch{name}, %loop{name}]
  {totals}
  {body}
  %next_features{name} = getelementptr double, ptr %features{name}, i64 %feature_count
  %next_scratch{name} = getelementptr {floats}, ptr %scratch{name}, i64 1
  %has_next{name} = icmp ne ptr %next_scratch{name}, %chunk_scratch_end
  br i1 %has_next{name}, label %loop{name}, label %end{name}
end{name}:
  {end}
"""


def write_function(graph: Graph, results: Sequence[int], input_count: int) -> tuple[str, int]:
    """Return the function that computes the nodes at results, and its vectors of scratch memory."""
    segments = _cut_segments(graph, results)
    writer = _SegmentWriter(graph, segments, results)
    before, *loops, after = map(writer.write_segment, range(len(segments)))
    source = _FUNCTION.format(
        declarations=DECLARATIONS,
        floats=FLOATS,
        chunk_size=_CHUNK_TRIP_COUNT,
        input_count=input_count,
        result_count=len(results),
        before=before,
        loops="".join(loops),
        after=after,
    )
    return source, writer.vector_count


def _cut_segments(graph: Graph, results: Sequence[int]) -> list[list[int]]:
    """Return the operations before the trips, those of each loop, and those after the trips."""
    before, loops, after, size = list[int](), [list[int]()], list[int](), 0
    for index in graph.list_dependencies(results):
        opcode, stage, *_ = graph.nodes[index]
        if opcode in _LOADS:
            continue
        if stage != Stage.TRIP:
            (before if stage == Stage.BEFORE_TRIPS else after).append(index)
            continue
        # A product and the sum that follows it are one instruction.
        is_fused = size and graph.nodes[loops[-1][-1]].opcode == Opcode.MULTIPLY
        own_size = _SIZES.get(opcode, 0 if is_fused and opcode != Opcode.MULTIPLY else 1)
        if own_size and size + own_size > _SEGMENT_SIZE:
            loops.append([])
            size = 0
        loops[-1].append(index)
        size += own_size
    return [before, *filter(None, loops), after]


class _SegmentWriter:
    """Writes the segments in order. vector_count is the scratch memory that they have used."""

    def __init__(self, graph: Graph, segments: list[list[int]], results: Sequence[int]) -> None:
        self._nodes, self._constants = graph.nodes, list(graph.constants)
        self._segments, self._results = segments, results
        # By node: the last segment that reads it.
        self._last_uses = {
            operand: position
            for position, segment in enumerate(segments)
            for index in segment
            for operand in graph.nodes[index].operands
        } | dict.fromkeys(results, len(segments) - 1)
        self._sums = [
            x for y in segments for x in y if graph.nodes[x].opcode == Opcode.SUM_OVER_TRIPS
        ]
        self._offsets = {index: offset for offset, index in enumerate(self._sums)}
        self._free_offsets: list[int] = []
        self.vector_count = len(self._sums)

    def write_segment(self, position: int) -> str:
        start, body, end = (InstructionWriter(f"{name}{position}") for name in "sbe")
        values, totals = dict[int, Vector](), []

        def read_value(index: int) -> Vector:
            if index not in values:
                writer = body if self._is_per_trip(index) else start
                values[index] = self._load_value(writer, index, position)
            return values[index]

        for index in self._segments[position]:
            opcode, _, operands, _ = self._nodes[index]
            first, *others = map(read_value, operands)
            if opcode == Opcode.SUM_OVER_TRIPS:
                total, initial = f"%total{index}", self._load_value(start, index, position)
                result = body.write_operation(Opcode.ADD, total, first)
                sources = f"[{initial}, %start{position}], [{result}, %loop{position}]"
                totals.append(f"{total} = phi {FLOATS} {sources}")
                end.store_vector(result, "%scratch", self._offsets[index])
                continue
            # LLVM may turn a selection into a branch if it can prove that all lanes are equal.
            tested = operands[:1] if opcode == Opcode.SELECT else operands
            if all(
                self._nodes[x].opcode in (Opcode.LOAD_CONSTANT, Opcode.LOAD_FEATURE) for x in tested
            ):
                first = body.write_operation(Opcode.ADD, first, start.load_vector("@zeros", 0))
            values[index] = body.write_operation(opcode, first, *others)
            if self._last_uses[index] > position:
                body.store_vector(values[index], *self._allocate_scratch(index, position))
        for index in [
            x for x in self._offsets if self._last_uses[x] == position and self._is_per_trip(x)
        ]:
            self._free_offsets.append(self._offsets.pop(index))
        if position == 0:
            for index in self._sums:
                end.store_vector(0.0, "%scratch", self._offsets[index])
        elif position == len(self._segments) - 1:
            for offset, index in enumerate(self._results):
                end.store_vector(
                    read_value(index), "%results", end.write_line(f"mul i64 %width, {offset}")
                )
        else:
            parts = {"start": start.lines, "totals": totals, "body": body.lines, "end": end.lines}
            return _LOOP.format(
                name=position, floats=FLOATS, **{x: "\n".join(y) for x, y in parts.items()}
            )
        return "\n".join([*start.lines, *body.lines, *end.lines])

    def _is_per_trip(self, index: int) -> bool:
        opcode, stage, *_ = self._nodes[index]
        return stage == Stage.TRIP and opcode != Opcode.SUM_OVER_TRIPS

    def _allocate_scratch(self, index: int, position: int) -> tuple[str, int]:
        if self._is_per_trip(index) and self._free_offsets:
            self._offsets[index] = self._free_offsets.pop()
        else:
            self._offsets[index] = self.vector_count
            self.vector_count += _CHUNK_TRIP_COUNT if self._is_per_trip(index) else 1
        return self._locate_scratch(index, position)

    def _locate_scratch(self, index: int, position: int) -> tuple[str, int]:
        return f"%scratch{position if self._is_per_trip(index) else ''}", self._offsets[index]

    def _load_value(self, writer: InstructionWriter, index: int, position: int) -> Vector:
        opcode, _, _, input_index = self._nodes[index]
        match opcode:
            case Opcode.LOAD_CONSTANT:
                return self._constants[input_index]
            case Opcode.LOAD_PARAMETER:
                return writer.load_vector("%parameters", input_index)
            case Opcode.LOAD_INPUT:
                return writer.load_vector(
                    "%inputs", writer.write_line(f"mul i64 %width, {input_index}")
                )
            case Opcode.LOAD_FEATURE:
                return writer.broadcast_number(f"%features{position}", input_index)
        return writer.load_vector(*self._locate_scratch(index, position))
