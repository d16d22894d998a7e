"""Ranks the members by their maximum log-likelihoods, from one query on one cohort.

An estimate's log-likelihood falls short of the maximum by a quadratic form in its privacy error.
Members of one base share most of that error, so their shortfalls are strongly correlated.
"""

import itertools
import math
from collections.abc import Iterator, Sequence

import msgspec
import numpy as np
import scipy

from choiceledger.estimation.session import Procedure
from choiceledger.queries.blocks import Block, Release
from choiceledger.queries.clipped_mean import estimate_clipped_mean
from choiceledger.queries.intervals import INTERVAL_Z
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Estimate
from choiceledger.tasks.common.norms import estimate_mean_norm, get_fraction_noise
from choiceledger.tasks.search.members import FittedPoint, MemberSearch
from choiceledger.tasks.search.results import MemberRank
from choiceledger.tasks.search.session import SearchSession
from choiceledger.tasks.search.statistics import RankingQuery

_LAYER_COUNT = 12
# In standard deviations of a layer's noise, the residents who may be beyond the cap unnoticed.
_HIDDEN_NOISE_RATIO = 1.25
# Of a mean, the most that is added for those residents.
_MAX_EXCESS_FRACTION = 1 / 4
# Of a total log-likelihood. Nodes compute in float32.
_ROUNDING_ERROR = 0.05
# The part of a gain's square that is not linear in the member's offset.
_NONLINEAR_FRACTION = 0.003
# The relative error of the log-likelihood that the base's Hessian predicts, from its change.
_QUADRATIC_ERROR, _ANGLE_DECAY = 0.5, 3.0


def rank_members(
    session: SearchSession, fits: Sequence[FittedPoint], rho_units: float
) -> Procedure[tuple[list[Estimate], list[MemberRank]]]:
    """Return the fits' estimates with their log-likelihoods, and their ranks."""
    roots = list({id(root): root for root in (fit.base or fit for fit in fits)}.values())
    children = [fit for root in roots for fit in fits if fit.base is root]
    points = sorted([*roots, *children], key=lambda point: point.union_index)
    indices, identity = {id(x): index for index, x in enumerate(points)}, np.eye(len(points))

    def select_rows(items: Sequence[FittedPoint | None]) -> FloatArray:
        return identity[[indices[id(item)] for item in items]]

    contrasts, blocks = {}, []
    if len(roots) > 1:
        contrasts["bases"] = scipy.linalg.helmert(len(roots)) @ select_rows(roots)
        blocks.append(Block("bases", len(roots) - 1, 1 / 16, 1.0, _LAYER_COUNT, is_weighted=True))
    if children:
        searches = [fit.search for fit in children if fit.search]
        mixing_matrix, norm = _choose_mixing(searches)
        rows = select_rows(children) - select_rows([fit.base for fit in children])
        contrasts["members"] = mixing_matrix @ rows
        blocks.append(Block("members", len(rows), norm / 4, 1.0, _LAYER_COUNT, is_weighted=True))
    gains, covariance = np.zeros(len(points)), np.zeros_like(identity)
    if blocks:
        gains, covariance = yield from _measure_gains(session, points, blocks, contrasts, rho_units)
    if children:
        predicted, errors = _predict_gains(searches, session.cohort_size)
        kalman_gain = np.linalg.solve(rows @ covariance @ rows.T + errors, rows @ covariance).T
        gains = gains + kalman_gain @ (predicted - rows @ gains)
        covariance = covariance - kalman_gain @ rows @ covariance
    own, bases = select_rows(fits), select_rows([fit.base or fit for fit in fits])
    shortfalls, shortfall_covariance = _compute_shortfalls(fits, session.context.resident_count)
    variances = np.vecdot((own - bases) @ covariance, own - bases)
    estimates = [
        _add_statistics(*arguments, session.cohort_size)
        for arguments in zip(
            fits,
            zip((own - bases) @ gains, np.sqrt(variances.clip(0)), strict=True),
            zip(shortfalls, np.sqrt(np.diag(shortfall_covariance)), strict=True),
            strict=True,
        )
    ]
    maxima, covariance = own @ gains + shortfalls, own @ covariance @ own.T + shortfall_covariance
    return estimates, _assign_ranks(maxima, covariance)


def _choose_mixing(searches: Sequence[MemberSearch]) -> tuple[FloatArray, float]:
    """Return the matrix with the least total noise, and the typical norm of its result.

    A resident's gain is their score times the offset, minus half of its square times their trips.
    """
    products = scipy.linalg.block_diag(*(x @ x.T for _, x in _group_offsets(searches)))
    products += np.outer(np.diag(products), np.diag(products)) / 4
    floors = np.diag(products) + np.diag(products).mean() / 8 + 1e-30
    values, vectors = np.linalg.eigh(products + _NONLINEAR_FRACTION * np.diag(floors))
    return vectors / values**0.25 @ vectors.T, np.sqrt(values).sum() ** 0.5


def _group_offsets(
    searches: Sequence[MemberSearch],
) -> Iterator[tuple[list[MemberSearch], FloatArray]]:
    """Yield each run of searches with one base, and the offsets of their estimates as rows."""
    for _, items in itertools.groupby(searches, lambda search: id(search.base)):
        group = list(items)
        yield group, np.array([search.compute_offset(search.optimum) for search in group])


def _predict_gains(searches: Sequence[MemberSearch], count: int) -> tuple[FloatArray, FloatArray]:
    """Return the gains in the bases' quadratic models, and the covariance of their errors.

    This is a second measurement. It is far more precise than the first for a small gain, and for
    the difference between two members that are near each other.
    """
    means, covariances = [], []
    for group, offsets in _group_offsets(searches):
        base, products = group[0].base, offsets @ offsets.T
        noise, squares = base.noise_covariance, np.diag(products)
        # The base's error lengthens an offset, and its true gradient points along that error.
        biases = np.trace(noise) - [np.sum(x.span * (noise @ x.span)) for x in group]
        means.append(offsets @ base.gradient - squares / 2 + biases)
        # The relative errors of two offsets are the more alike, the smaller their angle.
        cosines = products / np.sqrt(np.outer(squares, squares) + 1e-300)
        covariance = np.outer(squares, squares) / 4 * np.exp(_ANGLE_DECAY * (cosines - 1))
        covariance *= _QUADRATIC_ERROR**2 + base.hessian_error**2
        covariance += offsets @ noise @ offsets.T
        own = [x.error_variance * x.span.shape[1] for x in group]
        covariances.append(covariance + np.outer(biases, biases) / 4 + np.diag(np.square(own)))
    covariance = count**2 * scipy.linalg.block_diag(*covariances)
    return count * np.concatenate(means), covariance + _ROUNDING_ERROR**2 * np.eye(len(covariance))


def _measure_gains(
    session: SearchSession,
    points: Sequence[FittedPoint],
    blocks: Sequence[Block],
    contrasts: dict[str, FloatArray],
    rho_units: float,
) -> Procedure[tuple[FloatArray, FloatArray]]:
    """Return the points' total log-likelihoods, but for a constant, and the errors' covariance."""
    cost = max(rho_units, 1) / len(blocks)
    query = RankingQuery(
        tuple(
            msgspec.structs.replace(block, name=name, size=size, cost=fraction * cost)
            for block in blocks
            for name, size, fraction in (
                (block.name, block.size, 0.85),
                (f"{block.name}_norm", 1, 0.15),
            )
        ),
        float(np.mean([point.mean_weight for point in points])),
        {
            index: np.array([x.union_values for x in points if x.union_index == index])
            for index in dict.fromkeys(point.union_index for point in points)
        },
        contrasts,
    )
    releases, result = yield from session.run_query(query)
    values, covariances = zip(
        *(_estimate_uncapped_mean(releases[x], releases[f"{x}_norm"]) for x in contrasts),
        strict=True,
    )
    inverse = result.cohort_size * np.linalg.pinv(np.vstack([*contrasts.values()]))
    return inverse @ np.concatenate(values), inverse @ scipy.linalg.block_diag(
        *covariances
    ) @ inverse.T


def _estimate_uncapped_mean(release: Release, norms: Release) -> tuple[FloatArray, FloatArray]:
    """Return a mean and its covariance, if the residents beyond the cap hold about twice the cap.

    Long diaries point along the mean, and those with a rare attribute in any direction.
    """
    mean = estimate_clipped_mean(release, norms)
    excess = mean.cap * max(mean.capped_share, _HIDDEN_NOISE_RATIO * get_fraction_noise(release))
    # The residents beyond the cap point along the mean about as much as all residents do.
    mean_norm = max(estimate_mean_norm(norms), float(np.linalg.norm(mean.values)), 1e-300)
    direction, size = (
        mean.values / max(float(np.linalg.norm(mean.values)), 1e-300),
        len(mean.values),
    )
    # The mean's own bias is toward 0 too.
    fraction = (excess + float(mean.directional_bias[0])) / mean_norm
    values = mean.values * (1 + min(fraction, _MAX_EXCESS_FRACTION))
    shape = np.outer(direction, direction) + np.eye(size) / size
    return values, mean.compute_covariance() + excess**2 * shape


def _compute_shortfalls(
    fits: Sequence[FittedPoint], resident_count: int
) -> tuple[FloatArray, FloatArray]:
    """Return the mean and the covariance of the maxima minus the estimates' log-likelihoods."""
    pairs = [(fit.base or fit).estimate.statistics.get("log_likelihood_shortfall") for fit in fits]
    means, stddevs = np.array([pair or (0.0, 0.0) for pair in pairs]).T
    # An interval's variance errs high, so the error of a mean is taken as half of it.
    covariance = np.diag(stddevs**2 + means**2 / 4)
    groups: dict[int, list[tuple[int, MemberSearch]]] = {}
    for index, fit in enumerate(fits):
        if fit.search:
            groups.setdefault(id(fit.base), []).append((index, fit.search))
    for group in groups.values():
        indices, searches = map(list, zip(*group, strict=True))
        values, vectors = np.linalg.eigh(resident_count * searches[0].base.noise_covariance)
        root = vectors * np.sqrt(values.clip(0))
        forms = np.array([(part := root.T @ x.span) @ part.T for x in searches])
        own = np.array([resident_count * x.error_variance * x.span.shape[1] / 2 for x in searches])
        means[indices], flat = np.linalg.trace(forms) / 2, forms.reshape(len(forms), -1)
        shared = flat @ flat.T / 2 + np.outer(means[indices], means[indices]) / 4
        # A member's own error also multiplies the shared one.
        own_variances = 4 * own * means[indices] / len(root) + own**2 / 4
        covariance[np.ix_(indices, indices)] = shared + np.diag(own_variances)
        means[indices] += own
    return means, covariance


def _add_statistics(
    fit: FittedPoint, gain: tuple[float, float], shortfall: tuple[float, float], cohort_size: int
) -> Estimate:
    """A member's log-likelihood is its base's plus gain. Each pair is a value and its error."""
    if not fit.base:
        return fit.estimate
    shared = fit.base.estimate.statistics
    statistics = {x: y for x, y in shared.items() if "." not in x}  # The others name parameters.
    value, noise = shared["log_likelihood"]
    value, noise = value + float(gain[0]), math.hypot(noise, gain[1])
    statistics |= fit.estimate.statistics | {
        "log_likelihood": (value, noise),
        "aic": (2 * len(fit.values) - 2 * value, 2 * noise),
        "bic": (len(fit.values) * math.log(cohort_size) - 2 * value, 2 * noise),
        "log_likelihood_shortfall": (float(shortfall[0]), float(shortfall[1])),
    }
    if "rho_squared" in shared:
        null_value = shared["null_log_likelihood"][0]
        error = math.hypot(shared["rho_squared"][1], gain[1] / null_value)
        statistics["rho_squared"] = 1 - value / null_value, error
    return msgspec.structs.replace(fit.estimate, statistics=statistics)


def _assign_ranks(maxima: FloatArray, covariance: FloatArray) -> list[MemberRank]:
    variances = np.diag(covariance)
    squares = (variances[:, None] + variances - 2 * covariance).clip(_ROUNDING_ERROR**2)
    errors = np.sqrt(squares) * (1 - np.eye(len(maxima)))
    differences, best = maxima[:, None] - maxima, int(maxima.argmax())
    is_better = differences > INTERVAL_Z * errors
    ranks = scipy.stats.rankdata(-maxima, "ordinal")
    return [
        MemberRank(
            int(rank),
            1 + int(is_better[:, index].sum()),
            len(maxima) - int(is_better[index].sum()),
            float(differences[index, best]),
            errors[index, ranks.argsort()].astype("<f4").tobytes(),
        )
        for index, rank in enumerate(ranks)
    ]
