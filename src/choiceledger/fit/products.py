"""Fits b * (cost + w * time) in the coordinates b and b * w, in which the utility is linear.

In b and w the likelihood has a narrow, curved ridge, on which a search stalls and reports intervals
that are far too narrow. Queries and results stay in the reported parameters.
"""

import math
from collections import defaultdict
from dataclasses import replace

import msgspec
import numpy as np

from choiceledger.fit.matrices import unpack_triangle
from choiceledger.fit.session import FitSession, Procedure
from choiceledger.model.defaults import list_monomials
from choiceledger.model.formulas import transform_normals
from choiceledger.model.structure import Model
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Estimate, FitTask, QueryPlan

_MAX_MAGNITUDE = 1e29


class ProductCoordinates:
    """Replaces each unbounded w that only ever multiplies one b with w times the median of b."""

    def __init__(self, model: Model) -> None:
        self._model, self._signs = model, np.zeros(len(model.parameters))
        self._multipliers = np.arange(len(model.parameters))
        self.is_product = np.zeros(len(model.parameters), np.bool)
        cofactors: defaultdict[str, set[frozenset[str]]] = defaultdict(set)
        for names, _ in list_monomials(model.alternatives) if model.nonlinear_names else ():
            for name in names:
                cofactors[name].add(frozenset(names) - {name})
        free = [
            item
            for item in model.coefficients
            if item.name in cofactors and not item.location.is_fixed
        ]
        for multiplier in (item for item in free if frozenset() in cofactors[item.name]):
            for item in (x for x in free if cofactors[x.name] == {frozenset([multiplier.name])}):
                location, index = item.location, model.parameters.index(item.location)
                is_unbounded = math.isinf(location.lower) and math.isinf(location.upper)
                if is_unbounded and not (item.exponential_sign or location.scale):
                    self._multipliers[index] = model.parameters.index(multiplier.location)
                    self._signs[index], self.is_product[index] = multiplier.exponential_sign, True

    def convert_to_products(self, parameters: FloatArray) -> FloatArray:
        return parameters * self._compute_factors(parameters)

    def convert_task(self, task: FitTask) -> FitTask:
        parameters = self._model.parameters
        values = np.array([task.start_values.get(item.name, item.value) for item in parameters])
        starts = {
            item.name: float(value)
            for item, value in zip(parameters, self.convert_to_products(values), strict=True)
            if item.has_start or item.name in task.start_values
        }
        return msgspec.structs.replace(task, start_values=starts, start_covariance=b"")

    def run_procedure(
        self, procedure: Procedure[Estimate], session: FitSession, incumbent: FloatArray
    ) -> Procedure[Estimate]:
        """procedure and session work in products; incumbent is the ledger's."""
        plan = next(procedure)
        while True:
            reported = self._convert_plan(plan, incumbent)
            session.independent_plans = [
                self._convert_plan(x, incumbent) for x in session.independent_plans
            ]
            session.standard_errors = ()
            result = yield reported
            candidates = result.plan.get_candidates().astype(np.float64)
            incumbent, products = candidates[result.accepted_index], plan.candidates
            if result.plan.candidates != reported.candidates:  # Another leader rounded differently.
                products = self.convert_to_products(candidates).astype("<f4").tobytes()
            plan = msgspec.structs.replace(result.plan, candidates=products)
            try:
                plan = procedure.send(replace(result, plan=plan))
            except StopIteration as stop:
                return self._convert_estimate(stop.value, incumbent)

    def _compute_factors(self, values: FloatArray) -> FloatArray:
        medians, _ = transform_normals(values[..., self._multipliers], self._signs)
        return np.where(self.is_product & (medians != 0), medians, 1.0)

    def _convert_plan(self, plan: QueryPlan, incumbent: FloatArray) -> QueryPlan:
        products = plan.get_candidates().astype(np.float64)
        candidates = np.clip(
            products / self._compute_factors(products), -_MAX_MAGNITUDE, _MAX_MAGNITUDE
        )
        candidates[0] = incumbent
        return msgspec.structs.replace(plan, candidates=candidates.astype("<f4").tobytes())

    def _convert_estimate(self, estimate: Estimate, parameters: FloatArray) -> Estimate:
        """Apply the delta method entry by entry, so that a NaN spreads no further than it must."""
        if not estimate.covariance:
            return estimate
        factors = self._compute_factors(parameters)
        derivatives = -parameters * self.is_product / np.where(self._signs, 1.0, factors)
        covariance = unpack_triangle(np.frombuffer(estimate.covariance, "<f8"))
        for _ in range(2):
            covariance = (covariance / factors + covariance[:, self._multipliers] * derivatives).T
        errors = tuple(
            error and estimate.standard_errors[multiplier] and math.sqrt(variance)
            for error, multiplier, variance in zip(
                estimate.standard_errors, self._multipliers, np.diag(covariance), strict=True
            )
        )
        triangle = covariance[np.tril_indices(len(errors))].astype("<f8").tobytes()
        return msgspec.structs.replace(estimate, standard_errors=errors, covariance=triangle)
