"""What a fit asks of each resident: the contents of `QueryPlan.statistic`."""

import math

import msgspec
import numpy as np

from choiceledger.estimation.measurement.stencils import Stencil, StencilKind, create_stencil
from choiceledger.estimation.search.coordinates import Coordinates
from choiceledger.queries.blocks import Block
from choiceledger.queries.radial_code import FloatArray

# The ratio of successive lengths in a grid. Nine lengths span six orders of magnitude.
GRID_RATIO = math.exp(1.75)
MIN_DRAW_COUNT = 16


class Probes(msgspec.Struct, frozen=True, array_like=True):
    """Describes candidates that are a centre and one stencil around it.

    Attributes:
        size: the number of axes.
        centre_index: 0 if the centre is the incumbent, and 1 if it follows the incumbent.
        step_length: of the stencil, in whitened units.
        listed_columns: the parameters in which the derived probes are no sums of the listed ones.
        listed_values: their float32 values in each derived probe.
        nest_bends: the float16 result of `NestCoordinates.compute_bends`.
    """

    kind: StencilKind
    size: int
    centre_index: int
    step_length: float
    listed_columns: tuple[int, ...] = ()
    listed_values: bytes = b""
    nest_bends: bytes = b""

    @property
    def stencil(self) -> Stencil:
        return create_stencil(self.kind, self.size, self.centre_index)


class FitStatistic(msgspec.Struct, frozen=True, tag="fit/4", omit_defaults=True):
    """The blocks of one query. A candidate's *gain* is its log-likelihood minus the incumbent's.

    Blocks that use no candidate:
        trip_count, weight, is_active: the resident's usable trips, weight, and whether any of them
            has more than one available alternative.
        unusable: the share of the trips that the model cannot use, and whether the filter leaves
            any trip, each minus a half.
    Blocks of distant candidates:
        unit_histograms: the candidates are grids, each of which changes one parameter by growing
            lengths. For each grid, the lengths at which the log-likelihood bends.
        has_large_attribute: whether any grid bends much earlier than for an indicator, minus a
            half.
        gains: those of the first candidates after the incumbent.
        pair_gains: the others are two lists of 31; each pair's mean gain over its copies in them.
        pair_products: each of those times the first, after division by pair_lengths.
        pair_log_gains: `compress_log_gains` of each, unweighted, over its pair_lengths and the
            root of the usable trips.
        positive_gains: for each penalty, the mean gain of every len(gain_penalties)-th candidate
            minus that penalty, clipped to [0, 1], minus a half.
        slopes: the candidates are paths of equal steps from the incumbent, one for each of
            step_lengths. Each step's gain over its length, clipped to [-1, 1].
    Blocks of probes:
        hessian: the negated second differences along the axes.
        score: the first differences along the axes, divided by score_scales.
        score_outer_product, score_norm: their outer product, and their norm.
        hessian_norm, score_squared_norm: the Frobenius norms of the two matrices.
        log_likelihoods: at the centre, and with equal shares for the available alternatives.
        weighted_log_likelihoods: those two, and the weighted number of usable trips.
        undefined: whether a utility of the resident is undefined at the centre, minus a half.

    Attributes:
        mean_weight: divides the residents' weights.
        anchors: as in `ResidentLikelihood.score_candidates`. The last also applies to the rest.
        has_null_incumbent: if not, a grid's shortest length stands in for the null model.
        grid_limits: per grid, the bend beyond which further lengths do not count.
        has_linear_weights: whether score_outer_product has each resident's weight once, as the
            Hessian does, instead of its square.
    """

    blocks: tuple[Block, ...]
    mean_weight: float = 1.0
    draw_count: int = MIN_DRAW_COUNT
    anchors: tuple[int, ...] = ()
    probes: Probes | None = None
    coordinates: Coordinates = Coordinates()
    score_scales: tuple[float, ...] = ()
    grid_limits: tuple[float, ...] = msgspec.field(default=(), name="ladder_limits")
    has_null_incumbent: bool = True
    gain_penalties: tuple[float, ...] = ()
    step_lengths: tuple[float, ...] = ()
    has_linear_weights: bool = False
    log_gain_range: float = 1.0
    pair_lengths: tuple[float, ...] = ()


def compress_log_gains(gains: FloatArray, log_range: float) -> FloatArray:
    """Return log(|gains|) / log_range within [-1, 1]. Far below, and for NaN, it fades to 0.

    So a resident who lacks an attribute has no effect on where the mean crosses 0.
    """
    ratios = np.log(np.fmin(np.fmax(np.abs(gains), 1e-100), 1e100)) / log_range
    compressed: FloatArray = np.clip(ratios, -1, 1) + np.clip(-ratios - 1.5, 0, 1)
    return compressed


def encode_statistic(statistic: FitStatistic) -> bytes:
    return msgspec.msgpack.encode(statistic, enc_hook=lambda value: value.item())


def decode_statistic(data: bytes) -> FitStatistic:
    return msgspec.msgpack.decode(data, type=FitStatistic)
