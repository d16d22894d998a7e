"""Queries that compare pairs of candidates. Their candidates are always in reported parameters."""

import math

import numpy as np

from choiceledger.estimation.measurement.statistics import FitStatistic
from choiceledger.estimation.measurement.stencils import Indices
from choiceledger.estimation.measurement.tails import estimate_mean
from choiceledger.estimation.nonlinear.reference_trips import ReferenceTrips
from choiceledger.estimation.nonlinear.utilities import MemberUtilities
from choiceledger.estimation.search.grids import create_null_parameters
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.estimation.tuning import TUNING
from choiceledger.model.structure import Model
from choiceledger.queries.blocks import Block
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import CANDIDATE_COUNT

PAIR_COUNT = (CANDIDATE_COUNT - 1) // 2
# The change in a typical contrast, or the whitened distance, over which a slope is measured.
STEP_LENGTH = 0.02
# The noise that a mean of values in [-1, 1] aims for.
_LOG_GAIN_NOISE = 0.05
_LAYER_COUNT = 8
# An anchor with probes costs a node about as much as three without.
_MIN_SHARING_COUNT = 4


def measure_pairs(
    session: FitSession,
    pairs: FloatArray,
    norm: float,
    noise: float,
    lengths: tuple[float, ...] = (),
) -> Procedure[tuple[FloatArray, float]]:
    """Return the mean gains of pairs, shape (2, count, size), and their noise.

    With lengths, return the block pair_products instead. norm is that of a typical resident's
    values. The query aims for the given noise, if it can afford that.
    """
    share = session.compute_budget_fraction(2 * norm, noise)
    share = min(max(share, session.precision.min_round_fraction / 4), TUNING.max_round_fraction)
    share = min(share, session.remaining_fraction / 4)
    name = "pair_products" if lengths else "pair_gains"
    block = Block(name, pairs.shape[1], norm, share, _LAYER_COUNT, is_weighted=True)
    keys = np.unique(np.vstack([*pairs]), axis=0, return_inverse=True)[1].reshape(2, -1)
    keys = keys[:, np.arange(PAIR_COUNT) % block.size]
    anchors = choose_copy_anchors(session.model, np.append(keys, keys[-1, -1]))
    statistic = FitStatistic((block,), anchors=anchors, pair_lengths=lengths)
    releases, _ = yield from session.run_query(statistic, fill_pair_candidates(pairs))
    mean = estimate_mean(releases[name])
    return mean.values, math.sqrt(mean.variance)


def measure_log_gains(
    session: FitSession,
    utilities: MemberUtilities,
    pairs: FloatArray,
    lengths: FloatArray,
    log_range: float = 1.0,
    share: float | None = None,
) -> Procedure[tuple[FloatArray, float]]:
    """Return the block pair_log_gains and its noise, for pairs of values at the null parameters."""
    model, norm = session.model, math.sqrt(len(lengths))
    candidates = utilities.insert_values(create_null_parameters(model), pairs)
    if share is None:
        share = session.compute_budget_fraction(norm, _LOG_GAIN_NOISE)
        share = min(max(share, session.precision.min_round_fraction / 4), TUNING.scale_fraction / 2)
    block = Block("pair_log_gains", len(lengths), norm, share)
    statistic = FitStatistic((block,), log_gain_range=log_range, pair_lengths=(*lengths.tolist(),))
    releases, _ = yield from session.run_query(statistic, fill_pair_candidates(candidates))
    return releases[block.name].sum_layers()


def choose_copy_anchors(model: Model, keys: Indices) -> tuple[int, ...]:
    """Return `FitStatistic.anchors`, given equal keys for the near copies of one candidate.

    keys omit the incumbent. Many copies share the modes and the draws of their median.
    """
    anchors = np.arange(1 + len(keys))
    for key in np.unique(keys):
        if len(indices := 1 + np.flatnonzero(keys == key)) >= _MIN_SHARING_COUNT:
            anchors[indices] = indices[len(indices) // 2]
    return tuple(anchors.tolist()) if model.mixing == "normal" else ()


def fill_pair_candidates(pairs: FloatArray) -> FloatArray:
    """Return the 63 candidates after the incumbent: PAIR_COUNT first ones, and then second ones.

    Pairs repeat in turn, and a node averages each pair's copies. The copies are dithered within
    one float32 step, so the average has less rounding error than one short pair would.
    """
    copies, indices = np.divmod(np.arange(PAIR_COUNT), pairs.shape[1])
    offsets = (copies + 1 / 2) / np.bincount(indices)[indices] - 1 / 2
    values = pairs[:, indices]
    steps = np.abs(np.spacing(values.astype(np.float32))) * (values != 0)
    first, second = values + offsets[:, None] * steps
    return np.vstack([first, second, second[-1]])


@np.errstate(all="ignore")
def compute_term_steps(
    trips: ReferenceTrips, weights: FloatArray, bases: FloatArray, members: list[int]
) -> FloatArray:
    """Return, for each of bases, a change of values by which one outer member adds its term.

    The linear members take up what they can of that term. The rest has the weighted norm 1.
    """
    count = trips.utilities.linear_count
    tangents = trips.differentiate_contrasts(bases)[1] * np.sqrt(weights)
    terms, linear = tangents[np.arange(len(bases)), members], tangents[0, :count]
    steps = np.eye(bases.shape[1])[members]
    steps[:, :count] = -terms @ np.linalg.pinv(linear)
    norms = np.linalg.norm(terms + steps[:, :count] @ linear, axis=1, keepdims=True)
    result: FloatArray = steps / np.where(norms > 0, norms, np.inf)
    return result
