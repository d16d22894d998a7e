"""Extends a base fit by linear terms that its model lacks.

Where the new coefficients are 0, the residents' other scores are exactly the base's. So only the
new scores and the new rows of the Hessian and the outer products are paid for (journal/reuse.md).
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np
import scipy

from choiceledger.estimation.measurement.measurements import pool_releases
from choiceledger.estimation.search.coordinates import Coordinates
from choiceledger.estimation.search.scaling import Scales, measure_scales
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.estimation.task import FitTask
from choiceledger.estimation.tuning import TUNING
from choiceledger.model.formulas import compute_sandwich_covariance
from choiceledger.model.structure import Model
from choiceledger.queries.blocks import Block, Release
from choiceledger.queries.clipped_mean import ClippedMean, estimate_clipped_mean
from choiceledger.queries.radial_code import FloatArray
from choiceledger.tasks.search.base_fits import BaseFit
from choiceledger.tasks.search.session import SearchSession
from choiceledger.tasks.search.statistics import AdditionQuery, Subspace

_LAYER_COUNT, _MAX_ROUND_COUNT = 12, 4
# Of an ordinary fit's cost: the first round, which only finds the new axes, and the most for all.
_STEERING_COST, _MAX_COST = 0.02, 0.6
# Of the scores' cost: each block's norms, and each matrix.
_NORM_COST, _MATRIX_COST = 0.1, 0.15
# The typical clip norm of whitened scores, over their root mean square norm.
_CLIP_RATIO = 5.0
# A stronger term needs differences that cost as much as an ordinary fit, for wider intervals.
_MAX_T_RATIO = 12.0
# The most relative error of the Hessian's new rows, and the factor by which its whitened
# eigenvalues may differ from 1.
_MAX_ROW_ERROR, _MAX_EIGENVALUE_RATIO = 0.3, 3.0


def add_terms(
    session: SearchSession, base: BaseFit, union: Model, noise_variance: float, fit_units: float
) -> Procedure[BaseFit | None]:
    """Return base as one of union, or None if an ordinary fit would serve better.

    noise_variance is the target of each new axis, and fit_units the cost of an ordinary fit.
    """
    embedding = base.subspace.embedding
    is_new = np.count_nonzero(embedding, axis=1) == 0
    floor_units = max(session.remaining_units - _MAX_COST * fit_units, session.remaining_units / 3)
    scales = yield from _measure_units(session, base, union, fit_units)
    if not scales.is_scale_known.all():
        return None
    extension = _Extension(
        session, base, union, scales, np.eye(len(is_new))[:, is_new] @ scales.basis
    )
    for index in range(_MAX_ROUND_COUNT):
        cost = min(
            2**index * _STEERING_COST * fit_units, (session.remaining_units - floor_units) / 4
        )
        if (yield from extension.whiten_axes(max(cost, 1))):
            break
    else:
        return None
    if extension.offset_length * math.sqrt(base.resident_count) > _MAX_T_RATIO:
        return None
    clip_norm = _CLIP_RATIO * math.sqrt(extension.count)
    cost, total_cost = session.compute_cost(clip_norm, math.sqrt(noise_variance)), 0.0
    for _ in range(_MAX_ROUND_COUNT):
        affordable = (
            (session.remaining_units - floor_units) / (1 + _NORM_COST) / (1 + 2 * _MATRIX_COST)
        )
        if total_cost and affordable < total_cost / 4:
            break
        total_cost += (cost := max(min(cost, affordable), 1))
        variance = yield from extension.measure_scores(cost)
        if extension.offset_length * math.sqrt(base.resident_count) > _MAX_T_RATIO:
            return None
        ratio = max(variance / noise_variance, (1.3 * extension.row_error / _MAX_ROW_ERROR) ** 2)
        if ratio < 1.3:
            break
        cost = total_cost * min(1.2 * ratio - 1, 4)
    return extension.create_base()


def _measure_units(
    session: SearchSession, base: BaseFit, union: Model, fit_units: float
) -> Procedure[Scales]:
    """Run a fit's scaling for the new coefficients, with the others at the base's point."""
    is_new = np.count_nonzero(base.subspace.embedding, axis=1) == 0
    values = base.subspace.embedding @ base.scales.coordinates.convert_to_parameters(base.point)
    held = {
        name: x
        for name, x, flag in zip(union.parameter_names, values.tolist(), is_new, strict=True)
        if not flag
    }
    model = union.replace_parameters(
        lambda x: replace(x, is_fixed=True, value=held[x.name]) if x.name in held else x
    )
    units = max(int(min(fit_units, session.remaining_units)), 1)
    outer = FitSession(union, session.create_context(units), values)
    inner = outer.create_inner(model, values[is_new], None)
    procedure = outer.run_subspace(measure_scales(inner, FitTask("")), inner, is_new, values)
    plan, subspace = next(procedure), Subspace(0, np.eye(len(values)))
    while True:
        result = yield from session.run_fit_query([plan], subspace, False)
        try:
            plan = procedure.send(result)
        except StopIteration as stop:
            scales: Scales = stop.value
            return scales


@dataclass
class _Extension:
    """The new axes follow the base's. Rows of matrices are those of the new axes.

    Attributes:
        scales: those of the new coefficients alone.
        new_axes: as columns, in the coordinates of union.
        offset_length: the whitened distance to the new optimum, as far as it exceeds the noise.
    """

    session: SearchSession
    base: BaseFit
    union: Model
    scales: Scales
    new_axes: FloatArray
    offset_length: float = 0.0

    def __post_init__(self) -> None:
        self._embedding, self.count = self.base.subspace.embedding, self.new_axes.shape[1]
        indices, offsets = vars(self.base.scales.coordinates).values()
        self._coordinates = Coordinates(
            tuple(int(self._embedding[:, x].argmax()) for x in indices), offsets
        )
        self._releases: list[dict[str, Release]] = []
        self._absence_variance = 0.0

    @property
    def _axes(self) -> FloatArray:
        return np.hstack([self._embedding @ self.base.axes, self.new_axes])

    @property
    def row_error(self) -> float:
        """The relative error of the Hessian's new rows."""
        rows, noise = self._estimate_rows(self._releases, "hessian")
        least_value = np.linalg.eigvalsh(_add_rows(np.eye(len(self.base.point)), rows))[0]
        return noise * math.sqrt(rows.shape[1]) / max(float(least_value), 1e-9)

    def whiten_axes(self, cost: float) -> Procedure[bool]:
        """Make the new axes conjugate to the base's. Return whether noise has let that succeed."""
        releases = [(yield from self._run_query({"hessian": cost, "scores": cost / 4}))]
        rows, noise = self._estimate_rows(releases, "hessian")
        cross, own = np.hsplit(rows, [-self.count])
        size = cross.shape[1]
        # The information that the base's terms leave, without what noise takes from it.
        values, vectors = np.linalg.eigh(
            (own + own.T) / 2 - cross @ cross.T + size * noise**2 * np.eye(self.count)
        )
        length = float(np.linalg.norm(cross))
        error = (
            noise * (1 + 2 * length + math.sqrt(2 * size) * noise)
            + (self.base.hessian_error * length) ** 2
        )
        axes = self.new_axes - self._embedding @ self.base.axes @ cross.T
        self.new_axes = axes @ vectors / np.sqrt(np.maximum(values, 2 * error))
        scores = self._estimate_mean(releases, "scores")
        square = np.sum(
            ((scores.values @ vectors) ** 2 - 4 * scores.variance.mean())
            / np.maximum(values, 2 * error)
        )
        self.offset_length = math.sqrt(max(square, 0))
        return bool(values[0] > 4 * error)

    def measure_scores(self, cost: float) -> Procedure[float]:
        """Return the variance of the new scores' error, from all rounds so far."""
        costs = {"scores": cost, "products": _MATRIX_COST * cost}
        # The Hessian's rows take as long as the scores, for each new axis.
        if not self._releases or self.row_error > _MAX_ROW_ERROR / 2:
            costs["hessian"] = _MATRIX_COST * cost
        self._releases.append((yield from self._run_query(costs)))
        scores = self._estimate_mean(self._releases, "scores")
        self.offset_length = float(np.linalg.norm(scores.values))
        return float(np.mean(scores.error**2))

    def create_base(self) -> BaseFit | None:
        base, count, embedding = self.base, self.count, self._embedding
        rows, error = self._estimate_rows(self._releases, "hessian")[0], self.row_error
        values, vectors = np.linalg.eigh(_add_rows(np.eye(len(base.point)), rows))
        if error > _MAX_ROW_ERROR or np.abs(np.log(values)).max() > math.log(_MAX_EIGENVALUE_RATIO):
            return None
        products = self._estimate_rows(self._releases, "products")[0] / base.resident_count
        # Clipping hides a part of the outer products. They are at least the information, and what
        # the base's scores explain.
        cross = products[:, :-count]
        explained = np.vecdot(cross, np.linalg.solve(base.sampling_covariance, cross.T).T)
        floors = np.maximum(np.diag(rows[:, -count:]) / base.resident_count, 1.2 * explained)
        products[:, -count:] += np.diag((floors - np.diag(products[:, -count:])).clip(0))
        sampling = _add_rows(base.sampling_covariance, products)
        scores = self._estimate_mean(self._releases, "scores")
        own_noise = scores.compute_covariance() + np.diag(scores.measure_biases(np.eye(count)) ** 2)
        own_noise += self._absence_variance * base.resident_count * sampling[-count:, -count:]
        outage_ratio = np.trace(base.outage_covariance) / np.trace(base.sampling_covariance)
        root = vectors / np.sqrt(values) @ vectors.T
        noise_covariance, sampling, outage = compute_sandwich_covariance(
            root,
            np.array(
                [
                    scipy.linalg.block_diag(base.noise_covariance, own_noise),
                    sampling,
                    scipy.linalg.block_diag(
                        base.outage_covariance, outage_ratio * sampling[-count:, -count:]
                    ),
                ]
            ),
        )
        # Only the fields that members read are extended.
        scales = replace(
            base.scales,
            coordinates=self._coordinates,
            units=self._extend_values(base.scales.units, self.scales.units),
            lowest_centre=self._extend_values(base.scales.lowest_centre, -np.inf),
            is_logarithmic=self._extend_values(base.scales.is_logarithmic, 0) > 0,
        )
        fractions = self.scales.active_fraction * self.scales.nonzero_fractions
        return replace(
            base,
            model=self.union,
            subspace=Subspace(0, np.eye(len(embedding))),
            scales=scales,
            point=embedding @ base.point,
            axes=self._axes @ root,
            gradient=root @ np.r_[base.gradient, scores.values],
            covariance=noise_covariance + sampling,
            sampling_covariance=sampling,
            outage_covariance=outage,
            hessian_error=max(base.hessian_error, error),
            is_determined=self._extend_values(base.is_determined, 1) > 0,
            active_fractions=self._extend_values(base.active_fractions, fractions),
        )

    def _extend_values(self, old: np.ndarray, new: FloatArray | float) -> FloatArray:
        values = np.empty(len(self._embedding))
        values[self._embedding.argmax(axis=0)], values[~self._embedding.any(axis=1)] = old, new
        return values

    def _run_query(self, costs: dict[str, float]) -> Procedure[dict[str, Release]]:
        base, size, count = self.base, len(self._embedding), self.count
        norms = {
            "scores": TUNING.score_knot * math.sqrt(count),
            "hessian": math.sqrt(count * (1 + size / base.trip_count)),
            "products": math.sqrt(count * size),
        }
        # The first axes are only a guess.
        factor = 1 if "products" in costs else 1 / 4
        blocks = [
            block
            for name, cost in costs.items()
            for knot in [factor * norms[name]]
            for block in (
                Block(
                    name,
                    count * (1 if name == "scores" else size),
                    knot,
                    cost,
                    _LAYER_COUNT,
                    is_weighted=True,
                ),
                Block(f"{name}_norm", 1, knot, _NORM_COST * cost, _LAYER_COUNT),
            )
        ]
        point = self._embedding @ base.point
        query = AdditionQuery(
            tuple(blocks), base.mean_weight, self._coordinates, point, self._axes, count
        )
        releases, result = yield from self.session.run_query(query)
        self._absence_variance = base.compute_absence_variance(releases[blocks[0].name], result)
        return releases

    def _estimate_mean(self, releases: Sequence[dict[str, Release]], name: str) -> ClippedMean:
        release, norms = (
            pool_releases([x[key] for x in releases if key in x]) for key in (name, f"{name}_norm")
        )
        if name != "scores":
            return estimate_clipped_mean(release, norms)
        return estimate_clipped_mean(
            release, norms, capped_share=self.base.capped_share, min_cap=float(release.knots[1])
        )

    def _estimate_rows(
        self, releases: Sequence[dict[str, Release]], name: str
    ) -> tuple[FloatArray, float]:
        """Return the rows, and the error of a typical entry."""
        mean = self._estimate_mean(releases, name)
        return mean.values.reshape(self.count, -1), math.sqrt(np.mean(mean.error**2))


def _add_rows(matrix: FloatArray, rows: FloatArray) -> FloatArray:
    """Return the symmetric matrix that begins with matrix, and has rows as its last ones."""
    cross, own = np.hsplit(rows, [len(matrix)])
    return np.block([[matrix, cross.T], [cross, (own + own.T) / 2]])
