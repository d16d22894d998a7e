"""One member's search within its base's parameter space, and its inference. No I/O."""

import math
from dataclasses import dataclass, field
from itertools import compress, pairwise
from typing import NamedTuple

import msgspec
import numpy as np
import scipy

from choiceledger.estimation.inference import diagnostics
from choiceledger.estimation.inference.correlations import add_correlation_table
from choiceledger.estimation.inference.nonlinearity import widen_covariance
from choiceledger.estimation.measurement.basis import WhiteningBasis
from choiceledger.estimation.measurement.matrices import pack_triangle
from choiceledger.estimation.search.coordinates import Coordinates
from choiceledger.estimation.search.newton import solve_newton_step
from choiceledger.model.formulas import compute_sandwich_covariance
from choiceledger.model.structure import Model
from choiceledger.queries.intervals import INTERVAL_Z
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Estimate, QuadraticRecord
from choiceledger.tasks.search.base_fits import BaseFit
from choiceledger.tasks.search.statistics import compute_ridges

# The relative change of the Hessian per root mean square change of a utility, and its least value.
_CURVATURE_SLOPE, _MIN_CURVATURE_CHANGE = 1.0, 0.03
# The error from a changed Hessian is spread over about this fraction of the axes.
_AFFECTED_FRACTION = 1 / 4
# A member whose curvature along a ridge changes by more than this needs a Hessian of its own.
_MIN_CURVATURE_RATIO, _MAX_CURVATURE_RATIO = 0.6, 3.0
# Within these changes of the scores' variance, and of the Hessian along the member's steps, the
# curvature along the ridges changed by under 8% (journal/specification-search.md).
_ORDINARY_VARIANCE_RATIOS, _ORDINARY_CHANGE = (0.8, 1.6), 0.25
# Added to the unit diagonal of the ridges' squared correlations.
_RIDGE_REGULARIZATION = 0.03
# A change of the gradient updates the Hessian if it is this many times its noise.
_MIN_SECANT_RATIO = 10.0
# Of the base's variance.
_MAX_EXTRAPOLATION_RATIO = 4
# A parameter that more of the residents determine does not depend on extreme ones.
_MAX_HIDDEN_SHARE = 0.04
# A member's median parameter is not its base's, so its precision varies around the base's.
PRECISION_TOLERANCE = 1.1
_IMPRECISE = (
    "precision {:g} not reached: the standard errors are {:.2g} times the non-private ones "
    "(raise the cap with --epsilon, or fit this model on its own)"
)
_TOO_DISTANT = "not converged: {} (this model is far from its base; fit it on its own)"
_APPROXIMATE = (
    "far from its base model, so its standard errors are widened (raise epsilon, or fit it on its "
    "own, for narrower ones)"
)
# The factor of those standard errors, for the curvature that was not measured.
_DISTANT_ERROR_FACTOR = 1.3
# The beginnings of the base's warnings that concern its members too.
_SHARED_WARNINGS = "about ", "sensitive "


@dataclass(frozen=True)
class FittedPoint:
    """The result of an ordinary fit or of a member's search.

    Attributes:
        union_values: values in the parameters of the union at union_index.
        changed_count: that of the last step of the ordinary fit.
        active_fractions: the fraction of the residents who determine each parameter.
        record: that of the ordinary fit, from `name_record`.
        search, base: for a member's search, it and its base's fit.
    """

    values: FloatArray
    estimate: Estimate
    union_index: int
    union_values: FloatArray
    mean_weight: float
    changed_count: int
    active_fractions: FloatArray
    record: bytes
    search: "MemberSearch | None" = None
    base: "FittedPoint | None" = None


class Tail(NamedTuple):
    """The error of a difference from extreme residents, which lies along a few directions.

    Attributes:
        covariance: along the base's axes.
        biases: along each of the member's ridges, as far as they stand out of the noise.
    """

    covariance: FloatArray
    biases: FloatArray


class _Gradient(NamedTuple):
    """The base's gradient plus a measured difference, at offset from the base's point."""

    offset: FloatArray
    values: FloatArray
    noise_variance: float
    tail: Tail


@dataclass
class MemberSearch:
    """Points are in the member's coordinates. Offsets and gradients are along the base's axes.

    Attributes:
        embedding: maps the member's points to the base's.
        slots: a distinct parameter of the base for each of the member's, and the most similar.
        incumbent: the last move that the step rule accepted, or the start.
        optimum: the estimate from all gradients.
        error_variance: what the differences add to each axis' variance, noise and extrapolation.
        absence_variance: likewise, for the residents who were absent from their queries.
        variation_point: where the changes of the curvature and the scores' variance were measured.
        has_hessian: whether that included the curvature.
        hidden_share: the share of the residents whose changes that release could not detect.
    """

    index: int
    model: Model
    base: BaseFit
    embedding: FloatArray
    error_variance: float = 0.0
    extrapolation_variance: float = 0.0
    absence_variance: float = 0.0
    variation_point: FloatArray | None = None
    has_hessian: bool = False
    hidden_share: float = _MAX_HIDDEN_SHARE
    is_overshooting: bool = False
    gradients: list[_Gradient] = field(default_factory=list)

    def __post_init__(self) -> None:
        base, model, size = self.base, self.model, len(self.base.point)
        self.slots = scipy.optimize.linear_sum_assignment(-np.abs(self.embedding.T))[1]
        offsets = dict(zip(*vars(base.scales.coordinates).values(), strict=True))
        indices = [index for index, slot in enumerate(self.slots) if slot in offsets]
        self.coordinates = Coordinates(
            tuple(indices), tuple(offsets[self.slots[index]] for index in indices)
        )
        bounds = np.array([model.lower_bounds, model.upper_bounds])
        self._lower, self._upper = self.coordinates.convert_to_point(bounds)
        self._lowest_centre = self._lower.copy()
        self._lowest_centre[indices] = base.scales.lowest_centre[self.slots[indices]]
        self._units = 1 / np.abs(self.embedding / base.scales.units[:, None]).max(axis=0)
        self._origin = np.linalg.solve(base.axes, base.point)
        self.span, triangle = np.linalg.qr(np.linalg.solve(base.axes, self.embedding))
        self._basis = WhiteningBasis(np.linalg.inv(triangle), np.ones(len(triangle)), 1.0)
        self._hessian, self._variance_ratios = np.eye(size), np.ones(len(triangle))
        self._curvature_ratios, self._observed_change = np.ones(size), math.nan
        self.ridges = compute_ridges(self._basis.axes) @ self.span.T
        self._tail = Tail(np.zeros((size, size)), np.zeros(len(triangle)))
        self.gradients.append(_Gradient(np.zeros(size), base.gradient, 0.0, self._tail))
        self.optimum = self._basis.axes @ self.span.T @ self._origin
        self._pool_gradients()
        self.incumbent = self.optimum

    @property
    def is_distant(self) -> bool:
        """Whether the base's Hessian is too far from this member's to give it intervals."""
        ratios = self._curvature_ratios
        is_changed = ratios.min() < _MIN_CURVATURE_RATIO or ratios.max() > _MAX_CURVATURE_RATIO
        return self.has_hessian and bool(is_changed)

    @property
    def has_arrived(self) -> bool:
        """Whether the extrapolation to optimum is short enough for its error to be estimated."""
        limit = _MAX_EXTRAPOLATION_RATIO * np.diag(self.base.covariance).mean()
        return bool(self.extrapolation_variance < max(limit, self.error_variance / 2))

    @property
    def is_converged(self) -> bool:
        return self.has_arrived and bool((self.incumbent == self.optimum).all())

    @property
    def needs_hessian(self) -> bool:
        """Simulated second differences take three times as long, so they need a sign of change."""
        ratios, (lower, upper) = self._variance_ratios, _ORDINARY_VARIANCE_RATIOS
        is_changed = ratios.min() < lower or ratios.max() > upper
        is_changed |= self._observed_change > _ORDINARY_CHANGE
        return self.model.mixing == "none" or bool(is_changed)

    @property
    def expected_distance(self) -> float:
        """The whitened distance from optimum to the true one, from extrapolation."""
        return math.sqrt(self.extrapolation_variance * _AFFECTED_FRACTION * len(self.span))

    @property
    def base_precision(self) -> float:
        """The precision that this member would have with exact differences."""
        base, ridges = self.base, self.ridges
        total, sampling = (
            np.vecdot(ridges @ x, ridges) for x in (base.covariance, base.sampling_covariance)
        )
        return float(np.median(np.sqrt(total / sampling))) / base.sampling_ratio

    def needs_extra_round(self, precision: float | None) -> bool:
        """Return whether the differences, and not the base, leave this member imprecise."""
        if self.is_distant or not self.has_arrived or len(self.gradients) == 1:
            return False
        limit = 1.5 * self.base_precision
        if precision:
            limit = max(PRECISION_TOLERANCE * precision, 1.05 * self.base_precision)
        return self._create_estimate().statistics["precision"][0] > limit

    def compute_offset(self, point: FloatArray) -> FloatArray:
        offset: FloatArray = self.span @ self._basis.convert_step(point) - self._origin
        return offset

    def convert_to_base(self, point: FloatArray) -> FloatArray:
        """Return the base's parameters at point."""
        return self.embedding @ self.coordinates.convert_to_parameters(point)

    def spread_embedding(self) -> FloatArray:
        """Return a square matrix with each column of embedding in its slot."""
        matrix = np.zeros((len(self.embedding),) * 2)
        matrix[:, self.slots] = self.embedding
        return matrix

    def compute_score_variances(self) -> FloatArray:
        """Return those of the base's residents along this member's ridges, by slot."""
        ridges, variances = self.ridges, np.ones(len(self.span))
        variances[self.slots] = np.vecdot(ridges @ self.base.sampling_covariance, ridges)
        return self.base.resident_count * variances

    def propose_move(self) -> FloatArray:
        """Return optimum, within one unit of the incumbent along each logarithmic coordinate."""
        step = self.optimum - self.incumbent
        is_logarithmic = self.base.scales.is_logarithmic[self.slots]
        step /= max(np.abs(step[is_logarithmic]).max(initial=1), 1 + self.is_overshooting)
        move: FloatArray = np.maximum(self.incumbent + step, self._lowest_centre)
        return move

    def add_variation(
        self, point: FloatArray, variance_ratios: FloatArray, curvature_changes: FloatArray | None
    ) -> None:
        """Use the smallest change of the Hessian that has curvature_changes along the ridges.

        Without those, the curvature falls with the scores' variance, and does not rise.
        """
        self.has_hessian = curvature_changes is not None
        if curvature_changes is None:
            curvature_changes = np.minimum(variance_ratios - 1, 0)
        ridges = self.ridges
        products = (ridges @ ridges.T) ** 2 + _RIDGE_REGULARIZATION * np.eye(len(ridges))
        self._curvature_ratios = (1 + curvature_changes[self.slots]).clip(1 / 8)
        weights = np.linalg.solve(products, np.log(self._curvature_ratios))
        values, vectors = np.linalg.eigh(ridges.T * weights @ ridges)
        self._hessian = vectors * np.exp(values) @ vectors.T
        self._variance_ratios = variance_ratios[self.slots].clip(1 / 8)
        self.variation_point = point

    def add_gradient(
        self, point: FloatArray, difference: FloatArray, variance: float, tail: Tail
    ) -> None:
        """Record the difference from the base's gradient at point, and its variance per axis."""
        previous, offset = self.gradients[-1], self.compute_offset(point)
        self.gradients.append(_Gradient(offset, self.base.gradient + difference, variance, tail))
        step = offset - previous.offset
        change = previous.values - self.gradients[-1].values
        innovation = self.span.T @ (change - self._update_hessian(-1) @ step)
        noise_square = len(innovation) * (variance + previous.noise_variance)
        if step @ step > _MIN_SECANT_RATIO**2 * noise_square:
            excess = max(innovation @ innovation - noise_square, 0)
            self._observed_change = math.sqrt(excess / (step @ step))
        self._pool_gradients()

    def create_point(self, root: FittedPoint, precision: float | None) -> FittedPoint:
        """root is the base's own result."""
        estimate = diagnostics.create_failed_estimate(self.model, _TOO_DISTANT)
        if self.is_converged:
            estimate = self._create_estimate()
            ratio = estimate.statistics["precision"][0]
            if precision and ratio > PRECISION_TOLERANCE * precision:
                warnings = (*estimate.warnings, _IMPRECISE.format(precision, ratio))
                estimate = msgspec.structs.replace(estimate, warnings=warnings)
        return FittedPoint(
            self.coordinates.convert_to_parameters(self.incumbent),
            estimate,
            root.union_index,
            self.base.subspace.embedding @ self.convert_to_base(self.incumbent),
            root.mean_weight,
            root.changed_count,
            self.base.active_fractions[self.slots],
            root.record,
            self,
            root,
        )

    def _create_estimate(self) -> Estimate:
        """Return the result at optimum, without log-likelihoods."""
        base, model = self.base, self.model
        inverse = np.linalg.inv(self.span.T @ self._hessian @ self.span)
        loadings = self._basis.axes @ inverse @ self.span.T
        factors = np.sqrt(self._variance_ratios)
        sampling, outage = np.outer(factors, factors) * compute_sandwich_covariance(
            loadings, np.array([base.sampling_covariance, base.outage_covariance])
        )
        own_variance = self.error_variance + self.absence_variance
        noise = base.noise_covariance + own_variance * np.eye(len(base.point))
        covariance = sampling + compute_sandwich_covariance(loadings, noise)
        tail_covariance = compute_sandwich_covariance(loadings, self._tail.covariance)
        hidden_errors = self._shifts * self._measure_hidden_changes().clip(max=1) / 2
        is_sensitive = np.diag(tail_covariance) + hidden_errors**2 > np.diag(covariance)
        biases = np.hypot(self._tail.biases * np.linalg.norm(loadings, axis=1), hidden_errors)
        covariance += tail_covariance
        covariance = widen_covariance(covariance, np.sqrt(1 + biases**2 / np.diag(covariance)))
        covariance *= _DISTANT_ERROR_FACTOR**2 if self.is_distant else 1
        errors = np.sqrt(np.diag(covariance))
        half_widths = INTERVAL_Z * np.minimum(errors, self._units)
        derivatives = self.coordinates.compute_secants(self.optimum, half_widths)
        is_undetermined = np.count_nonzero(self.embedding[~base.is_determined], axis=0) > 0
        derivatives[is_undetermined] = np.nan
        is_at_bound = (
            np.minimum(self.optimum - self._lower, self._upper - self.optimum) < errors / 1e3
        )
        warnings = [
            template.format(", ".join(compress(model.parameter_names, flags)))
            for flags, template in (
                (is_undetermined, diagnostics.UNIDENTIFIED),
                (is_at_bound & ~is_undetermined, diagnostics.AT_BOUND),
                (is_sensitive & ~is_undetermined, diagnostics.SENSITIVE),
            )
            if flags.any()
        ]
        warnings += [x for x in base.estimate.warnings if x.startswith(_SHARED_WARNINGS)]
        warnings += [_APPROXIMATE] * self.is_distant
        products = np.outer(derivatives, derivatives)
        inverse_hessian = (
            compute_sandwich_covariance(self._basis.axes, inverse) / base.resident_count
        )
        estimate = Estimate(
            1.0,
            converged=not is_undetermined.any(),
            standard_errors=tuple(
                None if math.isnan(x) else x for x in (errors * derivatives).tolist()
            ),
            covariance=pack_triangle(products * covariance),
            warnings=tuple(warnings),
            statistics={
                "precision": (
                    float(np.median(errors / np.sqrt(np.diag(sampling)))) / base.sampling_ratio,
                    0.0,
                )
            },
            estimand=base.estimate.estimand,
            outage_covariance=pack_triangle(products * outage) if outage.any() else b"",
            quadratic=base.estimate.quadratic
            and QuadraticRecord(
                pack_triangle(products * inverse_hessian),
                pack_triangle(products * sampling),
                math.hypot(base.hessian_error, np.log(self._curvature_ratios).std()),
            ),
        )
        values = self.coordinates.convert_to_parameters(self.optimum)
        return add_correlation_table(model, values, estimate)

    def forecast_extrapolation(self, distance: float) -> float:
        """Return the variance per axis from carrying a gradient over a whitened distance."""
        base = self.base
        # The first step shows the mean change along its path, which is below that at its end.
        change = self._observed_change * (1.5 if len(self.gradients) == 2 else 1)
        if math.isnan(change):
            change = self._forecast_change(self.compute_offset(self.optimum))
        change = min(max(change, _MIN_CURVATURE_CHANGE), 1)
        return (
            distance**2 * (base.hessian_error**2 + change**2 / _AFFECTED_FRACTION) / len(base.point)
        )

    @property
    def _shifts(self) -> FloatArray:
        """The change of each parameter from its value in the base."""
        weights = self.embedding / self.base.scales.units[:, None]
        shifts: FloatArray = (
            self.optimum - np.linalg.lstsq(weights, self.base.point / self.base.scales.units)[0]
        )
        return shifts

    def _measure_hidden_changes(self) -> FloatArray:
        """Return by how much each shift changes the utilities of residents too few to measure.

        Their scores and curvatures are capped, so the measured differences may lack them.
        """
        base = self.base
        fractions = base.active_fractions[self.slots]
        curvatures = np.sum(np.linalg.inv(self._basis.axes) ** 2, axis=0)
        # A trip has a curvature of about a fifth per squared unit of utility.
        changes = np.abs(self._shifts) * np.sqrt(5 * curvatures / (fractions * base.trip_count))
        hidden: FloatArray = changes / (1 + (fractions / self.hidden_share) ** 2)
        return hidden

    def _forecast_change(self, offset: FloatArray) -> float:
        """A short step may still change the utilities of the few who have an attribute by much."""
        scales = self.base.scales
        typical_change = float(np.linalg.norm(offset)) / math.sqrt(self.base.trip_count)
        largest_change = np.abs(self.base.axes @ offset / scales.units).max()
        return _CURVATURE_SLOPE * max(typical_change, float(largest_change) / 4)

    def _update_hessian(self, stop: int | None = None) -> FloatArray:
        """Return the Hessian after BFGS updates along the member's own precise steps."""
        matrix, gradients = self._hessian, self.gradients[1:stop]
        for first, second in pairwise(gradients):
            step = second.offset - first.offset
            change = self.span @ (self.span.T @ (first.values - second.values))
            product = self.span @ (self.span.T @ matrix @ step)
            noise_square = len(step) * (first.noise_variance + second.noise_variance)
            is_precise = step @ step > _MIN_SECANT_RATIO**2 * noise_square
            if is_precise and change @ step > product @ step / 8:
                matrix = matrix + np.outer(change, change) / (change @ step)
                matrix -= np.outer(product, product) / (product @ step)
        return matrix

    def _pool_gradients(self) -> None:
        """Weight each gradient by its noise and by its distance from the last one's optimum."""
        *columns, tails = zip(*self.gradients, strict=True)
        offsets, values, noise_variances = map(np.array, columns)
        # A real tail shows in the last release too, so an earlier one may be noise.
        tail_variances = np.r_[[np.diag(x.covariance).mean() for x in tails[:-1]], 0]
        matrix = self._update_hessian()
        intercepts, weights = values + offsets @ matrix, np.eye(len(offsets))[-1]
        for _ in range(2):
            gradient = weights @ intercepts - matrix @ self.compute_offset(self.optimum)
            self.optimum = self.optimum + solve_newton_step(
                self._basis,
                self.span.T @ matrix @ self.span,
                self.span.T @ gradient,
                self._lower - self.optimum,
                self._upper - self.optimum,
            )
            self.optimum = self.optimum.clip(self._lower, self._upper)
            distances = np.linalg.norm(offsets - self.compute_offset(self.optimum), axis=1)
            extrapolations = np.array([*map(self.forecast_extrapolation, distances)])
            self.extrapolation_variance = float(weights @ np.sqrt(extrapolations)) ** 2
            self.error_variance = weights**2 @ noise_variances + self.extrapolation_variance
            self._tail = Tail(*(np.tensordot(weights, x, 1) for x in zip(*tails, strict=True)))
            weights = 1 / (noise_variances + extrapolations + tail_variances + 1e-300)
            weights /= weights.sum()
