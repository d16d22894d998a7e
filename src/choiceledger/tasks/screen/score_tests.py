"""Plans the queries of `screening` for terms with the same trips, and turns answers into tests.

A private estimate is not the exact maximum, so the plain score of a new coefficient would reflect
the errors of the old ones. Each candidate is therefore scored along its *efficient direction*, in
which the old parameters adjust to it (Neyman's C(alpha) test). One query measures the candidates'
scales, two or three refine the directions from the Hessian, and the last sums the scores. If the
old parameters are far from their maximum on these trips, further queries take Newton steps.

Each candidate has blocks of its own, so its clip bounds cannot affect another's result.
"""

import itertools
import math
from collections.abc import Sequence

import msgspec
import numpy as np
import scipy

from choiceledger.model.structure import Model
from choiceledger.queries.blocks import Block, Release, count_words
from choiceledger.queries.clipped_mean import estimate_clipped_mean
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import MAX_WORD_COUNT
from choiceledger.queries.results import Estimand, ResultRow
from choiceledger.tasks.common import norms, rows
from choiceledger.tasks.handlers import Answer, Flags, Query, QuerySequence
from choiceledger.tasks.screen.active_bounds import ActiveBounds, find_inward_signs
from choiceledger.tasks.screen.base_scores import (
    NORM_BLOCK_NAME,
    SCORE_BLOCK_NAME,
    BaseScore,
    read_base_score,
)

SCALE_STAGE, HESSIAN_STAGE, SCORE_STAGE = "scales", "hessian", "scores"
NO_MAXIMUM_NOTE = "the fit is too far from the maximum on this term's present trips"

# Shares of the remaining budget (journal/analysis-jobs.md).
_SCALE_BUDGET_FRACTION, _HESSIAN_BUDGET_FRACTIONS = 0.12, (0.08, 0.12, 0.3)
_SCORE_COSTS = {
    "scores": 0.55,
    "score_norms": 0.06,
    "squares": 0.12,
    "information": 0.19,
    "cubes": 0.08,
}
# Relative to a candidate's row of the Hessian, and to the costs above.
_BASE_COST, _LOADING_COST = 3.0, 0.08
_BASE_NORM_COST = 0.1
# Relative to the whole Hessian, in the earlier queries and in the last. The last one's noise may
# hide a distance from the maximum, which widens every interval.
_BASE_SCORE_COSTS = 0.1, 0.5
# The last query's share and that cost if a parameter is at a bound, since the fit's score then
# enters each result to first order.
_BOUNDED_BUDGET_FRACTION, _BOUNDED_COST = 0.45, 1.5
_MAX_STEP_COUNT = 6
# In standard deviations of the noise, the residents whom a Hessian may clip: in the fit's block,
# and in a candidate's row.
_BASE_CAPPED_SCORE, _ROW_CAPPED_SCORE = 4.0, 1.0
# Of a candidate's score, relative to its error: the bias that needs a Newton step, and the bias
# that leaves the candidate without a result.
_STEP_BIAS, _MAX_BIAS = 0.25, 1.0
# The knots of an attribute's variance reach from 1e-18 to 1e41, beyond any usable attribute's.
_VARIANCE_BLOCK = Block("variance", 1, 8.0**-20, layer_count=67, knot_ratio=8.0)
# The range of a Hessian block's knots, relative to the first. A member of a group with the share p
# of the residents has entries of 1 / p.
_HESSIAN_KNOT_RANGE = 2.0**15
_MAX_LAYER_COUNT = 18
# Relative to the norm of the identity matrix: the first knot of a Hessian with few layers.
_HESSIAN_BOUND = 3.0
# Of a Hessian in the probes' basis, which the kernel computes in float32.
_ROUNDING_ERROR = 1e-4
# Limits the growth of a probe in one query. Along a direction that the trips do not determine, it
# would amplify rounding errors.
_MIN_EIGENVALUE = 1e-2
# Of a candidate's information, relative to its value before the fit's parameters adjust.
_CANCELLATION_ERROR = 1e-6
# The Hessian queries scale it to 1. Far less means that noise hides the residents who have it.
_MIN_INFORMATION = 0.25
# In standard deviations of a layer's noise.
_SATURATION_SCORE = 4.5
# The lowest clip bound of a score, relative to the mean magnitude that the model expects of a trip.
_TRIP_SCORE_FACTOR = 2.0


class ScoreTests:
    """model, values and covariance_root are those of the fit, and names are the candidates'.

    The columns of the probes are directions in the parameters of the extended model: first those
    of the fit that no bound holds, and then one for each candidate. A candidate's block is named
    "PART NAME".

    Attributes:
        active_fractions: by name, the fraction of the residents who determine a candidate's row.
        estimands: by name, what the row's interval covers.
    """

    def __init__(
        self,
        model: Model,
        values: Sequence[float],
        covariance_root: FloatArray,
        names: Sequence[str],
    ) -> None:
        self._model, self._values = model, np.array(values)
        self._base_score = BaseScore(np.zeros(len(values)))
        self._step_count = 0
        self.active_fractions: dict[str, float] = {}
        self.estimands: dict[str, Estimand] = {}
        self._covariance_root, self._size = covariance_root, len(covariance_root)
        self._names = list(names)
        self._probes = scipy.linalg.block_diag(covariance_root, np.zeros((len(names), 0)))
        # The standard deviation of a resident's score along each candidate's probe.
        self._score_scales = np.ones(len(names))
        # The part of the fit's errors that the errors of the Hessian leave in each score.
        self._direction_errors = np.zeros(len(names))
        self._first_steps = np.ones(len(names))
        # The relative error of the Hessian's block of the fit's parameters.
        self._base_error = 1.0
        # The last change of the basis of the fit's probes.
        self._whitening = np.eye(self._size)
        self._active_bounds: ActiveBounds | None = None

    def run_queries(self, resident_count: int) -> QuerySequence[dict[str, ResultRow]]:
        """Return the rows of the candidates that vary by more than the noise."""
        self._probes *= math.sqrt(resident_count)
        blocks = [norms.create_norm_block("trace")]
        blocks += [
            msgspec.structs.replace(_VARIANCE_BLOCK, name=f"variance {name}")
            for name in self._names
        ]
        self._record_scales((yield self._create_query(SCALE_STAGE, _SCALE_BUDGET_FRACTION, blocks)))
        if not self._names:
            return {}
        first_share, middle_share, last_share = _HESSIAN_BUDGET_FRACTIONS
        if not (yield from self._measure_hessian(first_share)):
            yield from self._measure_hessian(middle_share)
        last_share = _BOUNDED_BUDGET_FRACTION if self._find_inward_rows().any() else last_share
        yield from self._measure_hessian(last_share, measures_scores=True)
        self._hold_active_bounds()
        blocks = [
            _create_score_block(part, name, scale)
            for name, scale in zip(self._names, self._score_scales.tolist(), strict=True)
            for part in _SCORE_COSTS
        ]
        word_count = (MAX_WORD_COUNT - count_words(blocks)) // (2 * len(self._names))
        blocks += [
            _create_hessian_block(f"hessian {name}", self._size + 1, 1, word_count, _LOADING_COST)
            for name in self._names
        ]
        answer = yield self._create_query(SCORE_STAGE, 1.0, blocks)
        return {name: self._create_row(index, answer) for index, name in enumerate(self._names)}

    def _create_query(self, stage: str, share: float, blocks: Sequence[Block]) -> Query:
        arguments = {"probes": self._probes.ravel().tolist(), "values": self._values.tolist()}
        return Query(stage, share, tuple(blocks), arguments)

    def _record_scales(self, answer: Answer) -> None:
        trace, *variances = map(norms.estimate_mean_norm, answer.releases.values())
        is_detected = np.multiply(variances, trace) > 0
        self._names = list(itertools.compress(self._names, is_detected))
        candidates = np.eye(len(variances))[:, is_detected] / np.sqrt(variances)[is_detected]
        base = self._probes[: self._size] / math.sqrt(trace or 1)
        self._probes = scipy.linalg.block_diag(base, candidates)
        self._first_steps = candidates.sum(axis=0)

    def _measure_hessian(self, share: float, measures_scores: bool = False) -> QuerySequence[bool]:
        """Return whether every direction stood clear of the noise. Repeat after a Newton step."""
        size, count = self._size, len(self._names)
        entry_count = size * (size + 1) // 2
        squares = [norms.create_norm_block(f"squares {name}", cost=0.15) for name in self._names]
        base = _create_hessian_block(
            "hessian", entry_count, size, MAX_WORD_COUNT // 2, _BASE_COST * count**0.5
        )
        is_bounded = measures_scores and self._find_inward_rows().any()
        cost = _BOUNDED_COST if is_bounded else _BASE_SCORE_COSTS[measures_scores]
        cost *= base.cost + count
        base_score = _create_hessian_block(SCORE_BLOCK_NAME, size, size, MAX_WORD_COUNT // 16, cost)
        score_blocks = [
            msgspec.structs.replace(
                base_score, first_knot=base_score.first_knot * self._base_score.scale
            ),
            norms.create_norm_block(NORM_BLOCK_NAME, cost=_BASE_NORM_COST * count**0.5),
        ]
        base_blocks = [base, *score_blocks]
        spare_count = MAX_WORD_COUNT - count_words([*base_blocks, *squares])
        blocks = [
            _create_hessian_block(f"hessian {name}", size + 1, 1, spare_count // count, 1.0)
            for name in self._names
        ]
        blocks = [*base_blocks, *blocks, *squares * measures_scores]
        answer = yield self._create_query(HESSIAN_STAGE, share, blocks)
        step_count, is_resolved = self._step_count, self._record_hessian(answer)
        if self._step_count > step_count:
            return (yield from self._measure_hessian(share, measures_scores))
        return is_resolved

    def _record_hessian(self, answer: Answer) -> bool:
        """Change the probes so that the measured entries become those of the identity matrix."""
        releases = answer.releases
        size, hessian = self._size, np.zeros((self._size, self._size))
        # Later queries correct the fit's block's errors, so it needs low noise more than low bias.
        hessian[np.tril_indices(size)], base_noise = _read_mean(
            releases["hessian"], _BASE_CAPPED_SCORE
        )
        means = [_read_mean(releases[f"hessian {name}"]) for name in self._names]
        entries, noises = (np.array(item) for item in zip(*means, strict=True))
        base_noise, noises = base_noise + _ROUNDING_ERROR, noises + _ROUNDING_ERROR
        # Noise moves an eigenvalue by up to this much.
        floor = max(2 * base_noise * math.sqrt(size), _MIN_EIGENVALUE)
        eigenvalues, eigenvectors = np.linalg.eigh(hessian, "L")
        floored = np.maximum(eigenvalues, floor)
        whitening = eigenvectors / np.sqrt(floored) @ eigenvectors.T
        loadings, diagonal = entries[:, :size] @ whitening, entries[:, size]
        floors = 2 * noises * math.sqrt(size)
        information = np.maximum(diagonal - np.square(loadings).sum(axis=1), floors)
        adjustments = -whitening @ loadings.T
        fit_root = self._compute_fit_root()
        noises = np.hypot(noises, base_noise * np.linalg.norm(adjustments, axis=0))
        # A floored eigenvalue leaves a part of the loading in place.
        residuals = entries[:, :size] @ eigenvectors * (1 - eigenvalues / floored) @ eigenvectors.T
        is_held = self._take_step(answer, eigenvectors * floored @ eigenvectors.T)
        self._direction_errors = np.hypot(
            noises * math.hypot(np.linalg.norm(fit_root), self._estimate_distance()),
            np.linalg.norm(residuals @ fit_root, axis=1),
        ) / np.sqrt(information)
        transform = scipy.linalg.block_diag(whitening, np.eye(len(self._names)))
        transform[:size, size:] = adjustments
        transform[:, size:] /= np.sqrt(information)
        self._probes, self._whitening = self._probes @ transform, whitening
        squares = [
            norms.estimate_mean_norm(releases[key]) if key in releases else 0.0
            for key in (f"squares {name}" for name in self._names)
        ]
        self._score_scales = np.sqrt(squares / np.maximum(diagonal, floors))
        self._score_scales[self._score_scales == 0] = 1
        self._base_error = min(floor / floored.mean(), 1.0)
        if is_held.any():
            self._hold_parameters(is_held)
        return bool(
            eigenvalues[0] > floor and (information > np.maximum(floors, diagonal / 2)).all()
        )

    def _compute_fit_root(self) -> FloatArray:
        """Return the root of the fit's covariance in the basis of the probes."""
        # The parameters' units differ by many orders of magnitude.
        errors = np.linalg.norm(self._covariance_root, axis=1, keepdims=True)
        probes = self._probes[: len(errors), : self._size]
        return np.asarray(np.linalg.pinv(probes / errors) @ (self._covariance_root / errors))

    def _take_step(self, answer: Answer, hessian: FloatArray) -> Flags:
        """Step toward the maximum if it is far, or flag the parameters whose bounds exclude it."""
        values, probes = self._values, self._probes[: len(self._values), : self._size]
        lower, upper = self._model.lower_bounds, self._model.upper_bounds
        self._base_score = base = read_base_score(answer, hessian, np.eye(self._size))
        max_bias = _STEP_BIAS * base.scale / math.sqrt(answer.cohort_size)
        is_held = np.zeros(len(values), np.bool)
        if base.compute_bias(base.distance) <= max_bias or self._step_count == _MAX_STEP_COUNT:
            return is_held
        self._step_count += 1
        is_blocked = np.where(probes @ base.step < 0, values <= lower, values >= upper)
        is_blocked &= probes.any(axis=1)
        if 0 < is_blocked.sum() < self._size:
            base = read_base_score(answer, hessian, _find_free_basis(probes[is_blocked]))
            if base.compute_bias(base.distance) <= max_bias:
                return is_blocked
        self._values = np.where(is_blocked, values, values + probes @ base.step).clip(lower, upper)
        return is_held

    def _hold_parameters(self, is_held: Flags) -> None:
        """Keep the flagged parameters out of all probes, as a refit would keep them at bounds."""
        base, candidates = np.split(self._probes, [self._size], axis=1)
        indexes = np.flatnonzero(is_held)
        basis = _find_free_basis(base[indexes])
        candidates = candidates - base @ np.linalg.pinv(base[indexes]) @ candidates[indexes]
        self._probes, self._size = np.hstack([base @ basis, candidates]), basis.shape[1]
        self._probes[indexes] = 0

    def _find_inward_rows(self) -> FloatArray:
        """Return each parameter's change away from its active bound along each probe, or zeros."""
        errors = np.linalg.norm(self._covariance_root, axis=1)
        signs = find_inward_signs(self._model, self._values, errors)
        return np.asarray((signs / errors)[:, np.newaxis] * self._probes[: len(signs)])

    def _hold_active_bounds(self) -> None:
        """Hold the parameters at their bounds that are too near the maximum for `_take_step`."""
        rows, base = self._find_inward_rows(), self._base_score
        is_held = np.asarray(rows.any(axis=1))
        if base.mean is None or not 0 < is_held.sum() < self._size:
            return
        normals, slopes = np.split(rows[is_held], [self._size], axis=1)
        noise = base.entry_noise * float(np.linalg.norm(self._whitening, 2))
        self._active_bounds = ActiveBounds(normals, slopes, base.mean @ self._whitening, noise)
        lengths = np.sqrt(1 + np.square(self._active_bounds.compute_loadings()).sum(axis=0))
        self._hold_parameters(is_held)
        self._probes[:, self._size :] /= lengths

    def _estimate_distance(self) -> float:
        """The diaries may have changed, so the fit's covariance does not bound what noise hides."""
        return math.hypot(self._base_score.distance, self._base_score.noise)

    def _create_row(self, index: int, answer: Answer) -> ResultRow:
        name = self._names[index]
        releases = {part: answer.releases[f"{part} {name}"] for part in _SCORE_COSTS}
        [information], information_noise = _read_mean(releases["information"])
        # A rare choice gives a few residents large scores, which no release of norms shows. The
        # model expects them on the trips of many residents, so the bound follows from the model.
        cubes = norms.estimate_mean_norm(releases["cubes"])
        bound = _TRIP_SCORE_FACTOR * cubes / max(information, _MIN_INFORMATION)
        mean = norms.estimate_scores(releases["scores"], releases["score_norms"], bound)
        [score], [noise] = mean.values, mean.error
        [squares] = np.maximum(
            estimate_clipped_mean(releases["squares"]).values,
            estimate_clipped_mean(releases["squares"], min_cap=bound**2).values,
        )
        variance = max(squares - score**2, 0)
        fraction = norms.estimate_active_fraction(
            norms.estimate_mean_norm(releases["score_norms"]), squares, releases["squares"]
        )
        fraction = min(fraction, norms.estimate_effective_fraction(releases["information"]))
        self.active_fractions[name] = fraction
        [absence_variance] = releases["scores"].absence.compute_variances(
            np.array([variance]), fraction
        )
        noise, base = math.hypot(noise, self._direction_errors[index]), self._base_score
        deviation, absence_error = math.sqrt(variance / answer.cohort_size), absence_variance**0.5
        if self._active_bounds:
            score, factor, added_noise = self._active_bounds.adjust_score(index, score)
            noise, deviation = math.hypot(factor**2 * noise, added_noise), factor * deviation
            absence_error *= factor
        error = math.hypot(deviation, noise)
        if base.is_hidden:
            return ResultRow(name, (name,), None, note=rows.TOO_NOISY_NOTE)
        if base.compute_bias(base.distance) > _MAX_BIAS * error:
            return ResultRow(name, (name,), None, note=NO_MAXIMUM_NOTE)
        error = math.hypot(error, base.compute_bias(self._estimate_distance()))
        # The change of the candidate's coefficient along its probe.
        step = self._probes[len(self._values) :, self._size + index].sum()
        rounding = _ROUNDING_ERROR + _CANCELLATION_ERROR * (step / self._first_steps[index]) ** 2
        row = ResultRow(name, (name,), None, note=rows.TOO_NOISY_NOTE)
        if any(_is_saturated(release) for release in releases.values()):
            return row
        is_resolved = information > _MIN_INFORMATION
        # What remains of the candidate's loadings adds to the information, but not to the score.
        loadings, loading_noise = _read_mean(answer.releases[f"hessian {name}"])
        square = float(loadings[:-1] @ loadings[:-1])
        excess = max(square - self._size * loading_noise**2, 0)
        information -= excess
        information_noise = math.hypot(
            information_noise, 2 * loading_noise * math.sqrt(excess), self._base_error * excess / 2
        )
        if is_resolved and information > norms.MIN_SIGNAL_RATIO * (information_noise + rounding):
            factor = step / information
            deviations = np.hypot([noise, error], score * information_noise / information)
            row = rows.create_row(name, [name], factor * score, *factor * deviations)
            if answer.eligible_count > answer.cohort_size:
                total_error = factor * math.hypot(deviations[1], absence_error)
                interval = rows.compute_interval(factor * score, total_error)
                row = msgspec.structs.replace(row, all_residents=interval)
        cap = mean.cap / math.sqrt(max(squares, _ROUNDING_ERROR**2))
        self.estimands[name] = Estimand(
            f"the one-step estimate, with each resident's score capped at {cap:.3g} times the "
            "scores' root mean square",
            cap,
        )
        return msgspec.structs.replace(row, p_value=rows.compute_p_value(score / error))


def _read_mean(
    release: Release, capped_score: float = _ROW_CAPPED_SCORE
) -> tuple[FloatArray, float]:
    mean = estimate_clipped_mean(
        release, capped_share=capped_score * norms.get_fraction_noise(release)
    )
    return mean.values, math.sqrt(mean.variance.mean())


def _is_saturated(release: Release) -> bool:
    """Return whether the last layer holds residents, so that others may lie far beyond it."""
    return bool(abs(release.layers[-1, 0]) > _SATURATION_SCORE * release.noise[-1])


def _find_free_basis(rows: FloatArray) -> FloatArray:
    """Return orthonormal columns that are orthogonal to rows, which are independent."""
    return np.asarray(np.linalg.qr(rows.T, "complete").Q[:, len(rows) :])


def _create_hessian_block(
    name: str, entry_count: int, dimension: int, max_word_count: int, cost: float
) -> Block:
    """Return a block whose mean has about the norm of an identity matrix of size dimension."""
    layer_count = min(max(max_word_count // entry_count, 1), _MAX_LAYER_COUNT)
    first_knot = math.sqrt(dimension) * (0.5 if layer_count > 4 else _HESSIAN_BOUND)
    knot_ratio = min(max(_HESSIAN_KNOT_RANGE ** (1 / layer_count), 2.0), 8.0)
    return Block(name, entry_count, first_knot, cost, layer_count, knot_ratio)


def _create_score_block(part: str, name: str, scale: float) -> Block:
    """scale is the standard deviation of a resident's score."""
    cost, block_name = _SCORE_COSTS[part], f"{part} {name}"
    if part == "cubes":
        return norms.create_norm_block(block_name, 8 * scale, cost)
    unit = {"information": 1.0, "squares": scale**2}.get(part, scale)
    block = Block(block_name, 1, unit / 4, cost, _MAX_LAYER_COUNT + 6 * (part == "squares"))
    return norms.add_weights(block, (part == "scores") * 8 * scale)
