"""What a search asks of each resident: the contents of `QueryPlan.statistic`."""

import zlib
from typing import Any

import msgspec
import numpy as np

from choiceledger.estimation.search.coordinates import Coordinates
from choiceledger.queries.blocks import Block
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Move, QueryPlan


class _Statistic(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


class Subspace(_Statistic, frozen=True):
    """A model as nodes evaluate it: embedding maps its parameters to those of a union."""

    union_index: int
    embedding: FloatArray


class FitQuery(_Statistic, frozen=True, tag="search/fit/1"):
    """One query of an ordinary fit, whose candidates are the first columns of the plan's.

    Attributes:
        candidates: candidate 0, of which the ledger has that of the previous fit until a move is
            accepted. If the ledger's incumbent does not follow this fit, all candidates.
        moves: those that the ledger does not decide.
    """

    subspace: Subspace
    candidates: bytes
    statistic: bytes
    moves: tuple[Move, ...] = ()


class ScoreDifferences(_Statistic, frozen=True):
    """Compares the scores at the members' moves with those at the base's point.

    Each block but the norm has one row per member, and is multiplied by mixing_matrix.

    Blocks:
        scores: the differences along axes. Only a row's part within its member is kept.
        score_norm: the norm of that block.
        curvatures: the negated second differences along each member's `compute_ridges`, minus the
            base's along its own.
        variances: the differences of the squared scores along each member's ridges.

    Attributes:
        point: the base's, in coordinates.
        axes: as columns. They whiten the base's Hessian.
        embeddings: shape (member_count, size, size). Each maps a member's point, whose
            parameters are spread over the columns that are not zero, to the base's.
        has_hessian: per member, whether it takes second differences.
    """

    coordinates: Coordinates
    point: FloatArray
    axes: FloatArray
    mixing_matrix: FloatArray
    embeddings: FloatArray
    has_hessian: tuple[bool, ...]


class MoveQuery(_Statistic, frozen=True, tag="search/moves/1"):
    """One iteration of several members' searches. Block `gain.N` tests the move of member N.

    Attributes:
        incumbents, moves: one row for each of member_indices, in the parameters of subspace.
        is_near: per member, whether the incumbent may share the move's draws.
    """

    blocks: tuple[Block, ...]
    subspace: Subspace
    mean_weight: float
    member_indices: tuple[int, ...]
    incumbents: FloatArray
    moves: FloatArray
    is_near: tuple[bool, ...]
    differences: ScoreDifferences | None = None

    def count_candidates(self) -> int:
        """Return the parameter sets at which nodes evaluate each resident."""
        if self.differences is None:
            return 2 * len(self.moves)
        flags = [*self.differences.has_hessian, *set(self.differences.has_hessian)]
        return sum(2 + len(self.differences.point) * (1 + flag) for flag in flags)


class RankingQuery(_Statistic, frozen=True, tag="search/ranking/1"):
    """The log-likelihoods of all members, on one cohort.

    Attributes:
        points: by union index, the rows of parameters to evaluate.
        contrasts: by block name, what multiplies the log-likelihoods of all points, in order.
    """

    blocks: tuple[Block, ...]
    mean_weight: float
    points: dict[int, FloatArray]
    contrasts: dict[str, FloatArray]

    def count_candidates(self) -> int:
        return sum(map(len, self.points.values()))


class AdditionQuery(_Statistic, frozen=True, tag="search/additions/1"):
    """Derivatives of the only union at a base's point, along the last added_count of axes.

    Blocks, each with another for its norm:
        scores: along those axes.
        hessian, products: their rows of the negative Hessian and of the scores' outer product.
    """

    blocks: tuple[Block, ...]
    mean_weight: float
    coordinates: Coordinates
    point: FloatArray
    axes: FloatArray
    added_count: int

    def count_candidates(self) -> int:
        return (1 + self.added_count) * (2 + len(self.point))


SearchStatistic = FitQuery | MoveQuery | RankingQuery | AdditionQuery


def restore_fit_plan(plan: QueryPlan, query: FitQuery) -> QueryPlan:
    """Return plan as the fit within the search asked it."""
    size = query.subspace.embedding.shape[1]
    candidates = query.candidates + plan.get_candidates()[1:, :size].tobytes()
    return msgspec.structs.replace(
        plan,
        candidates=candidates,
        parameter_count=size,
        moves=plan.moves or query.moves,
        statistic=query.statistic,
    )


def compute_ridges(axes: FloatArray) -> FloatArray:
    """Return, as unit rows along axes, how all parameters move with each one's estimate."""
    ridges: FloatArray = axes / np.linalg.norm(axes, axis=1, keepdims=True)
    return ridges


def encode_statistic(statistic: SearchStatistic) -> bytes:
    return msgspec.msgpack.encode(statistic, enc_hook=_encode_array)


def decode_statistic(data: bytes) -> SearchStatistic:
    statistic: SearchStatistic = msgspec.msgpack.decode(
        data, type=SearchStatistic, dec_hook=_decode_array
    )
    return statistic


def _encode_array(value: Any) -> object:
    if isinstance(value, np.generic):
        return value.item()
    return value.shape, zlib.compress(np.asarray(value, "<f8").tobytes())


def _decode_array(_: type, value: Any) -> FloatArray:
    shape, content = value
    return np.frombuffer(zlib.decompress(content), "<f8").reshape(shape)
