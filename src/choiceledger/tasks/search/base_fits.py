"""What the members of a search reuse of an ordinary fit."""

from dataclasses import dataclass

import numpy as np

from choiceledger.estimation.budget.targets import (
    compute_answered_errors,
    estimate_non_private_errors,
)
from choiceledger.estimation.inference.nonlinearity import widen_covariance
from choiceledger.estimation.search.scaling import Mask, Scales
from choiceledger.estimation.session import FitSession
from choiceledger.estimation.tuning import TUNING
from choiceledger.model.formulas import compute_sandwich_covariance
from choiceledger.model.structure import Model
from choiceledger.queries.absence import compute_outage_ratios
from choiceledger.queries.blocks import Release
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Estimate, StepResult
from choiceledger.tasks.search.statistics import Subspace


@dataclass(frozen=True)
class BaseFit:
    """A quadratic model of the mean log-likelihood, whose negative Hessian along axes is I.

    Attributes:
        point: the estimate in the coordinates of scales, moved off a standard deviation of 0.
        axes: as columns. Of all whitening axes, they are the nearest to the parameters' ridges.
        gradient: at point. It and the covariances are along axes.
        covariance: of the error in gradient. sampling_covariance is a part of it.
        outage_covariance: what covariance must gain to hold for the residents of an outage too.
        outage_share: the share of those residents.
        sampling_ratio: the median non-private error over that of sampling_covariance.
        hessian_error: the relative error of the Hessian along a typical direction.
        is_determined: whether each parameter has a standard error.
        active_fractions: the fraction of the residents who determine each parameter.
        capped_share: the share of the residents whose scores the fit aimed to shorten.
        changed_count: that of the fit's last step.
    """

    model: Model
    subspace: Subspace
    estimate: Estimate
    scales: Scales
    point: FloatArray
    axes: FloatArray
    gradient: FloatArray
    covariance: FloatArray
    sampling_covariance: FloatArray
    outage_covariance: FloatArray
    outage_share: float
    sampling_ratio: float
    hessian_error: float
    is_determined: Mask
    active_fractions: FloatArray
    capped_share: float
    mean_weight: float
    resident_count: int
    changed_count: int

    @property
    def noise_covariance(self) -> FloatArray:
        return self.covariance - self.sampling_covariance

    @property
    def trip_count(self) -> float:
        """The mean over the residents who have a usable trip."""
        return max(self.scales.trip_count / self.scales.active_fraction, 1.0)

    def compute_absence_variance(self, release: Release, result: StepResult) -> float:
        """Return what absence and departures add to a later mean of values with a variance of 1.

        The base's own outage is in outage_covariance, so only a change of it counts.
        """
        changed_share = (result.changed_count - self.changed_count) / result.eligible_count
        changed_share += max(self.outage_share - release.absence.outage_share, 0)
        absence = release.absence.exclude_outage(
            min(self.outage_share, release.absence.outage_share)
        )
        return float(
            absence.compute_variances(np.ones(1))[0]
            + compute_outage_ratios(changed_share, self.scales.active_fraction) ** 2
            + (1 / result.cohort_size - 1 / result.eligible_count)
        )


def create_base_fit(
    session: FitSession, estimate: Estimate, subspace: Subspace, changed_count: int
) -> BaseFit | None:
    """Return None if the fit has no standard errors, or if it ran in an atlas."""
    if session.outcome is None or not any(estimate.standard_errors):
        return None
    assert session.record
    (scales, inference), measurements = session.outcome, session.record.measurements
    derivatives, count = inference.derivatives, session.context.resident_count
    stddevs = np.sqrt(count * np.diag(inference.inverse_hessian))
    correlations = count * inference.inverse_hessian / np.outer(stddevs, stddevs)
    values, vectors = np.linalg.eigh(correlations)
    roots = np.sqrt(values.clip(np.finfo(np.float64).eps))
    axes = stddevs[:, None] * (vectors * roots @ vectors.T)
    to_axes = vectors / roots @ vectors.T / stddevs

    # The reported errors allow for more than the inference does, such as a skewed likelihood.
    errors = np.array(estimate.standard_errors, np.float64)
    factors = np.fmax(errors / compute_answered_errors(inference), 1)
    factors[list(scales.coordinates.indices)] = 1
    outage_covariance = inference.outage_covariance
    covariance = widen_covariance(inference.covariance - outage_covariance, factors)
    # The gradient vanishes at the estimate, except along a parameter that a bound holds.
    basis, estimated = derivatives.basis, scales.coordinates.convert_to_point(session.incumbent)
    step = basis.convert_step(estimated - derivatives.centre)
    remainder = derivatives.compute_gradient() - derivatives.negative_hessian.floor_matrix() @ step
    multipliers = inference.is_at_bound * (basis.convert_step(np.eye(len(step))) @ remainder)
    point = np.maximum(estimated, scales.lowest_centre)
    return BaseFit(
        model=session.model,
        subspace=subspace,
        estimate=estimate,
        scales=scales,
        point=point,
        axes=axes,
        gradient=multipliers @ axes - to_axes @ (point - estimated),
        covariance=compute_sandwich_covariance(to_axes, covariance),
        sampling_covariance=compute_sandwich_covariance(to_axes, inference.sampling_covariance),
        outage_covariance=compute_sandwich_covariance(to_axes, outage_covariance),
        outage_share=min(x.releases["score"].absence.outage_share for x in measurements),
        sampling_ratio=float(
            np.median(estimate_non_private_errors(inference) / inference.sampling_errors)
        ),
        hessian_error=float(np.median(derivatives.negative_hessian.compute_relative_errors())),
        is_determined=np.isfinite(errors),
        active_fractions=inference.active_fractions,
        capped_share=TUNING.capped_share_ratio
        * estimate.statistics["capped_resident_count"][0]
        / count,
        mean_weight=session.mean_weight,
        resident_count=count,
        changed_count=changed_count,
    )
