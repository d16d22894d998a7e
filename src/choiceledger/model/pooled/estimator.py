"""The stages of a pooled fit: a multinomial logit, then the mixed logit with ever more draws."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from itertools import compress

import numpy as np
from numpy.typing import ArrayLike, NDArray
from scipy.stats import norm

from choiceledger.model.design import Terms, build_terms
from choiceledger.model.diaries import Diaries
from choiceledger.model.errors import ModelError
from choiceledger.model.formulas import Array, transform_normals
from choiceledger.model.pooled.capping import solve_capped_scores
from choiceledger.model.pooled.derivatives import Derivatives
from choiceledger.model.pooled.inference import Inference, compute_inference
from choiceledger.model.pooled.objective import Objective, ProgressCallback, Workers
from choiceledger.model.pooled.optimizer import Optimum, SearchSpace, maximize_likelihood
from choiceledger.model.structure import Model

_INITIAL_RESIDENT_COUNT = 2000
_DRAW_COUNTS = (64, 256, 1024, 4096, 16384)
# The fit ends when four times the draws move the estimate by less than this root mean square, in
# standard errors, change no standard error by this fraction, and make a pass at least
# _MIN_EVALUATION_COUNT trip-draws long.
_TOLERANCE = 0.1
_MIN_EVALUATION_COUNT = 10_000_000
# The last Newton step of a stage is taken without evaluating its result, so it may be longer.
_STAGE_TOLERANCE = 0.5
_LOGIT_TOLERANCE = 1e-6
# Random coefficients start with a standard deviation that moves utilities by this much.
_START_UTILITY = 0.3
_START_SIGMA = 0.5
_SIGN_TEST_LEVEL = 0.001
_MAX_CAPPED_FRACTION = 0.5

_Solver = Callable[[Callable[..., Derivatives], SearchSpace, Array, float], Optimum]


@dataclass(frozen=True)
class PooledResult:
    """Arrays follow parameter_names. Covariances are NaN for unidentified or bounded parameters.

    Attributes:
        covariance: the sandwich estimate, clustered by resident.
        hessian_covariance: the inverse of the negative Hessian, which is not valid under weights.
        log_likelihood: with the weights scaled to a mean of 1 over the usable trips.
        bounded_names: parameters at a bound, which includes standard deviations of zero.
        draw_count: draws per resident around the posterior's modes, in the last pass.
        resident_count: residents with usable trips.
        dropped_counts: unusable trips by cause.
    """

    parameter_names: tuple[str, ...]
    estimates: Array
    covariance: Array
    hessian_covariance: Array
    log_likelihood: float
    null_log_likelihood: float
    converged: bool
    unidentified_names: tuple[str, ...]
    bounded_names: tuple[str, ...]
    warnings: tuple[str, ...]
    draw_count: int
    resident_count: int
    trip_count: int
    dropped_counts: dict[str, int]

    @property
    def standard_errors(self) -> Array:
        return np.sqrt(np.diag(self.covariance))

    @property
    def hessian_standard_errors(self) -> Array:
        return np.sqrt(np.diag(self.hessian_covariance))


@dataclass(frozen=True)
class _Stage:
    """has_unstable_error flags values whose standard error differs from the previous stage's."""

    optimum: Optimum
    inference: Inference
    draw_count: int
    has_unstable_error: NDArray[np.bool]


def fit_pooled(
    model: Model,
    diaries: Diaries,
    rows: ArrayLike | None = None,
    *,
    start: ArrayLike | None = None,
    capped_fraction: float = 0.0,
    thread_count: int | None = None,
    report_progress: ProgressCallback = lambda *_: None,
) -> PooledResult:
    """Fit the residents in rows (default: all), refining the integration until it stops moving.

    A mixed logit begins at the better of `start` (default: the model's starting values) and the
    estimate of the same model without distributions.

    capped_fraction is the fraction of rows whose influence is capped, as `capping` defines it. As
    in a private fit's cohort, rows without a usable trip count. 0 gives maximum likelihood.
    """
    if not 0 <= capped_fraction <= _MAX_CAPPED_FRACTION:
        raise ValueError(f"{capped_fraction=} is outside [0, {_MAX_CAPPED_FRACTION}]")
    thread_count = thread_count or os.cpu_count() or 1
    selected = np.arange(diaries.resident_count) if rows is None else np.asarray(rows, np.int64)
    terms = build_terms(model)
    with ThreadPoolExecutor(thread_count) as executor:
        workers = Workers(executor, thread_count, report_progress)
        diaries = _load_columns(model, diaries, workers)
        objective = Objective(model, diaries, selected, workers)
        variances = np.append(objective.attribute_variances, 1)
        units = 1 / np.sqrt(np.where(variances > 0, variances, 1))
        space = _create_space(model, terms, units)
        stage = _fit_logit(objective, terms, space, units)
        logit = stage.inference
        solve: _Solver = maximize_likelihood
        if capped_fraction:
            fraction = capped_fraction * len(selected) / len(objective.usable_rows)
            solve = partial(
                solve_capped_scores, capped_fraction=min(fraction, _MAX_CAPPED_FRACTION)
            )
        if terms.random_count:
            stride = -(-len(objective.usable_rows) // _INITIAL_RESIDENT_COUNT)
            sample = Objective(model, diaries, objective.usable_rows[::stride], workers)
            evaluate = partial(sample.evaluate, terms, _DRAW_COUNTS[0])
            derived = space.apply_bounds(_derive_start(terms, logit.estimates, units))
            values = space.apply_bounds(_override_start(model, terms, derived, start))
            if not np.array_equal(values, derived):
                values = max(values, derived, key=lambda item: evaluate(item).log_likelihood)
            values = maximize_likelihood(evaluate, space, values, _STAGE_TOLERANCE).values
            if capped_fraction and stride > 1:
                evaluate = partial(objective.evaluate, terms, _DRAW_COUNTS[0])
                values = maximize_likelihood(evaluate, space, values, _STAGE_TOLERANCE).values
            stage = _refine_integration(objective, terms, space, values, solve)
        elif capped_fraction:
            evaluate = partial(objective.evaluate, terms, 1)
            optimum = solve(evaluate, space, stage.optimum.values, _LOGIT_TOLERANCE)
            stage = replace(stage, optimum=optimum, inference=compute_inference(space, optimum))
    optimum, inference, free = stage.optimum, stage.inference, terms.parameter_positions
    unstable_names = list(compress(model.parameter_names, stage.has_unstable_error[free]))
    warnings = _check_signs(model, terms, logit) + _check_weights(model, objective)
    return PooledResult(
        parameter_names=model.parameter_names,
        estimates=inference.estimates[free],
        covariance=inference.covariance[np.ix_(free, free)],
        hessian_covariance=inference.hessian_covariance[np.ix_(free, free)],
        log_likelihood=float(optimum.log_likelihood),
        null_log_likelihood=objective.null_log_likelihood,
        converged=optimum.converged
        and inference.is_maximum
        and not inference.is_unidentified.any(),
        unidentified_names=tuple(compress(model.parameter_names, inference.is_unidentified[free])),
        bounded_names=tuple(compress(model.parameter_names, inference.is_bounded[free])),
        warnings=warnings + _check_standard_errors(unstable_names),
        draw_count=stage.draw_count,
        resident_count=len(objective.usable_rows),
        trip_count=objective.trip_count,
        dropped_counts=dict(objective.dropped_counts),
    )


def _load_columns(model: Model, diaries: Diaries, workers: Workers) -> Diaries:
    """Return diaries that hold the model's columns, so that each is loaded only once."""
    known_names = {name.casefold(): name for name in diaries.columns}
    if missing := [name for name in model.column_names if name.casefold() not in known_names]:
        raise ModelError(f"{', '.join(map(repr, missing))}: neither a parameter nor a diary column")
    names = sorted({known_names[name.casefold()] for name in model.column_names})
    columns = workers.map_batches("Loading columns", diaries.columns.__getitem__, names)
    return replace(diaries, columns=dict(zip(names, columns, strict=True)))


def _create_space(model: Model, terms: Terms, units: Array) -> SearchSpace:
    """units has one entry per coefficient."""
    indexes = np.arange(len(terms.value_indexes))
    coefficients = indexes % terms.coefficient_count
    is_logarithmic = terms.coefficient_signs[coefficients] != 0
    return SearchSpace(
        np.concatenate(terms.expand_parameters(model.lower_bounds)),
        np.concatenate(terms.expand_parameters(model.upper_bounds)),
        np.where(is_logarithmic, _START_SIGMA, units[coefficients]),
        indexes >= terms.coefficient_count,
        is_logarithmic,
    )


def _fit_logit(objective: Objective, terms: Terms, space: SearchSpace, units: Array) -> _Stage:
    """Fit the model without distributions. A lognormal coefficient may then have either sign."""
    signs = terms.coefficient_signs
    lower, upper = space.lower_bounds[: len(signs)], space.upper_bounds[: len(signs)]
    is_unbounded = (signs != 0) & (lower < upper)
    space = SearchSpace(
        np.where(is_unbounded, -np.inf, transform_normals(lower, signs)[0]),
        np.where(is_unbounded, np.inf, transform_normals(upper, signs)[0]),
        units,
        is_standard_deviation=np.zeros(len(signs), np.bool),
        is_logarithmic=np.zeros(len(signs), np.bool),
    )
    evaluate = partial(objective.evaluate, terms.remove_distributions(), 1)
    optimum = maximize_likelihood(evaluate, space, space.apply_bounds(0 * units), _LOGIT_TOLERANCE)
    return _Stage(optimum, compute_inference(space, optimum), 1, np.zeros(len(signs), np.bool))


def _derive_start(terms: Terms, logit_estimates: Array, units: Array) -> Array:
    signs, changes = terms.coefficient_signs, _START_UTILITY * units
    logarithms = np.log(np.maximum(signs * logit_estimates, changes))
    deviations = np.where(signs, _START_SIGMA, changes)[: terms.random_count]
    return np.concatenate([np.where(signs, logarithms, logit_estimates), deviations])


def _override_start(model: Model, terms: Terms, values: Array, start: ArrayLike | None) -> Array:
    values, free = values.copy(), terms.parameter_positions
    has_start = [parameter.has_start for parameter in model.parameters]
    values[free] = np.where(has_start, model.start_values, values[free]) if start is None else start
    return values


def _refine_integration(
    objective: Objective, terms: Terms, space: SearchSpace, values: Array, solve: _Solver
) -> _Stage:
    """Return the first stage that changes neither the estimates nor their standard errors."""
    previous_variances = np.full(len(values), np.nan)
    for draw_count in _DRAW_COUNTS:
        evaluate = partial(objective.evaluate, terms, draw_count)
        optimum = solve(evaluate, space, values, _STAGE_TOLERANCE)
        is_stable = bool(optimum.start_distance < _TOLERANCE) and draw_count > _DRAW_COUNTS[0]
        optimum = replace(optimum, converged=optimum.converged and is_stable)
        inference = compute_inference(space, optimum)
        variances = np.diag(inference.covariance)
        changes = np.abs(np.sqrt(variances) - np.sqrt(previous_variances))
        has_unstable_error = changes > _TOLERANCE * np.sqrt(variances)
        is_final = optimum.converged and inference.is_maximum and not has_unstable_error.any()
        if is_final and draw_count * objective.trip_count >= _MIN_EVALUATION_COUNT:
            break
        values = optimum.values
        previous_variances = variances if inference.is_maximum else np.zeros(len(values))
    return _Stage(optimum, inference, draw_count, has_unstable_error)


def _check_standard_errors(names: list[str]) -> tuple[str, ...]:
    warning = (
        f"The standard errors of {', '.join(names)} are approximate: they still changed by over "
        f"{_TOLERANCE:.0%} from {_DRAW_COUNTS[-2]:,} to {_DRAW_COUNTS[-1]:,} draws."
    )
    return (warning,) if names else ()


def _check_signs(model: Model, terms: Terms, logit: Inference) -> tuple[str, ...]:
    """Name each lognormal coefficient that has the opposite sign without its distribution."""
    warnings = []
    for parameter, index in zip(model.parameters, terms.parameter_coefficients, strict=True):
        estimate, error = logit.estimates[index], np.sqrt(logit.covariance[index, index])
        sign = terms.coefficient_signs[index]
        if parameter.kind == "mu" and sign * estimate < norm.ppf(_SIGN_TEST_LEVEL) * error:
            name = parameter.name.removesuffix(".mu")
            warnings.append(
                f"{name} should be {'negative_lognormal' if sign > 0 else 'lognormal'}: its "
                f"distribution makes it {'positive' if sign > 0 else 'negative'} for every "
                f"resident, but without one its estimate is {estimate:.3g} "
                f"(standard error {error:.2g})."
            )
    return tuple(warnings)


def _check_weights(model: Model, objective: Objective) -> tuple[str, ...]:
    if not objective.varying_weight_count:
        return ()
    treatment = "so did this fit" if model.random_coefficients else "this fit used each trip's own"
    return (
        f"The weight {model.weight_column!r} varies within {objective.varying_weight_count:,} of "
        f"the diaries. A private fit uses each resident's mean weight; {treatment}.",
    )
