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

from choiceledger.base.names import NameMap
from choiceledger.estimation.pooled.capping import solve_capped_scores
from choiceledger.estimation.pooled.classes import compute_mean_shares, formulate_class_mixture
from choiceledger.estimation.pooled.derivatives import Derivatives
from choiceledger.estimation.pooled.formulation import LOGIT_TOLERANCE, Formulation
from choiceledger.estimation.pooled.generic import formulate_generic_model
from choiceledger.estimation.pooled.inference import Inference, compute_inference, widen_errors
from choiceledger.estimation.pooled.mixed_profiles import trace_mixed_profiles
from choiceledger.estimation.pooled.objective import Objective, ProgressCallback, Workers
from choiceledger.estimation.pooled.optimizer import Optimum, SearchSpace, maximize_likelihood
from choiceledger.estimation.pooled.profiles import compute_error_factors
from choiceledger.estimation.pooled.standard import formulate_standard_model
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.errors import ModelError
from choiceledger.model.families.latent_class import INDISTINCT_WARNING, find_mixture
from choiceledger.model.formulas import Array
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
# Passes of fewer trip-draws follow a curved ridge to its end, which spares passes with more draws.
_MAX_CHEAP_EVALUATION_COUNT = 30_000_000
_CHEAP_TOLERANCE = 0.04
_SIGN_TEST_LEVEL = 0.001
_MAX_CAPPED_FRACTION = 0.5
_WIDENED = (
    "The standard errors of {} are widened: the log-likelihood falls more slowly than its Hessian "
    "implies."
)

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
        class_shares: by latent class, its mean probability, and the standard error of that.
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
    class_shares: dict[str, tuple[float, float]]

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
    error_factors: Array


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
    with ThreadPoolExecutor(thread_count) as executor:
        workers = Workers(executor, thread_count, report_progress)
        diaries = _load_columns(model, diaries, workers)
        mixture = find_mixture(model)
        within = mixture.class_model if mixture else model
        objective = Objective(within, diaries, selected, workers)
        formulate = formulate_standard_model if within.is_standard else formulate_generic_model
        formulation = formulate(within, objective)
        if mixture:
            formulation = formulate_class_mixture(mixture, formulation, objective)
        space, evaluate = formulation.space, partial(formulation.evaluate, objective)
        solve: _Solver = maximize_likelihood
        if capped_fraction:
            fraction = capped_fraction * len(selected) / len(objective.usable_rows)
            solve = partial(
                solve_capped_scores, capped_fraction=min(fraction, _MAX_CAPPED_FRACTION)
            )
        if model.random_coefficients:
            stride = -(-len(objective.usable_rows) // _INITIAL_RESIDENT_COUNT)
            sample = Objective(model, diaries, objective.usable_rows[::stride], workers)
            values = _fit_sample(model, formulation, sample, start)
            if capped_fraction and stride > 1:
                evaluate_with_few_draws = partial(evaluate, _DRAW_COUNTS[0])
                values = maximize_likelihood(
                    evaluate_with_few_draws, space, values, _STAGE_TOLERANCE
                ).values
            stage = _refine_integration(objective, formulation, values, solve)
        else:
            optimum = formulation.logit_optimum
            if capped_fraction:
                optimum = solve(partial(evaluate, 1), space, optimum.values, LOGIT_TOLERANCE)
            is_unstable = np.zeros(len(optimum.values), np.bool)
            inference = widen_errors(compute_inference(space, optimum), formulation.error_factors)
            # On a flat ridge, rounding error can keep a search from its tolerance.
            is_at_rest = inference.is_unidentified.any() and optimum.start_distance < _TOLERANCE
            if not (optimum.converged or is_at_rest):
                inference = _withhold_errors(inference)
            stage = _Stage(optimum, inference, 1, is_unstable, formulation.error_factors)
    optimum, inference, free = stage.optimum, stage.inference, formulation.parameter_positions
    unstable_names = list(compress(model.parameter_names, stage.has_unstable_error[free]))
    warnings = _check_signs(model, formulation)
    factors = stage.error_factors[free]
    if widened_names := list(compress(model.parameter_names, (factors > 1) & (factors < np.inf))):
        warnings += (_WIDENED.format(", ".join(widened_names)),)
    class_shares = {}
    if mixture:
        flags = mixture.find_indistinct_parameters(inference.estimates, inference.covariance)
        inference = widen_errors(inference, np.where(flags, np.inf, 1))
        if names := list(compress(model.parameter_names, flags)):
            warnings += (INDISTINCT_WARNING.format(", ".join(names)),)
        means = compute_mean_shares(mixture, objective, inference.estimates)
        for name, (share, *gradient) in zip(mixture.classes.class_names, means, strict=True):
            row = np.array(gradient)[is_used := np.not_equal(gradient, 0)]
            variance = row @ inference.covariance[is_used][:, is_used] @ row
            class_shares[name] = float(share), float(np.sqrt(abs(variance)))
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
        class_shares=class_shares,
    )


def _load_columns(model: Model, diaries: Diaries, workers: Workers) -> Diaries:
    """Return diaries that hold the model's columns, so that each is loaded only once."""
    known_names = NameMap(diaries.columns, str)
    if missing := [name for name in model.column_names if name not in known_names]:
        raise ModelError(f"{', '.join(map(repr, missing))}: neither a parameter nor a diary column")
    names = sorted({known_names[name] for name in model.column_names})
    columns = workers.map_batches("Loading columns", diaries.columns.__getitem__, names)
    return replace(diaries, columns=dict(zip(names, columns, strict=True)))


def _fit_sample(
    model: Model, formulation: Formulation, sample: Objective, start: ArrayLike | None
) -> Array:
    space, free = formulation.space, formulation.parameter_positions
    evaluate = partial(formulation.evaluate, sample, _DRAW_COUNTS[0])
    derived = space.apply_bounds(formulation.start)
    values, has_start = derived.copy(), [parameter.has_start for parameter in model.parameters]
    values[free] = np.where(has_start, model.start_values, values[free]) if start is None else start
    values = space.apply_bounds(values)
    if not np.array_equal(values, derived):
        values = max(derived, values, key=lambda item: evaluate(item).log_likelihood)
    return maximize_likelihood(evaluate, space, values, _STAGE_TOLERANCE).values


def _refine_integration(
    objective: Objective, formulation: Formulation, values: Array, solve: _Solver
) -> _Stage:
    """Return the first stage that changes neither the estimates nor their standard errors.

    A stage also ends the fit if it has a flat profile: more draws would only move along that ridge.
    """
    space, previous_variances = formulation.space, np.full(len(values), np.nan)
    extents, traced_values, profile_draw_count = np.zeros(len(values)), None, 0
    for draw_count in _DRAW_COUNTS:
        evaluate = partial(formulation.evaluate, objective, draw_count)
        is_cheap = draw_count * objective.trip_count < _MAX_CHEAP_EVALUATION_COUNT
        optimum = solve(
            evaluate,
            space,
            values,
            _CHEAP_TOLERANCE if is_cheap and solve is maximize_likelihood else _STAGE_TOLERANCE,
        )
        if not optimum.derivatives.is_finite:
            raise ModelError("a utility is undefined at some values of the random coefficients")
        is_stable = bool(optimum.start_distance < _TOLERANCE) and draw_count > _DRAW_COUNTS[0]
        optimum = replace(optimum, converged=optimum.converged and is_stable)
        inference = compute_inference(space, optimum)
        variances = np.diag(inference.covariance)
        changes = np.abs(np.sqrt(variances) - np.sqrt(previous_variances))
        has_unstable_error = changes > _TOLERANCE * np.sqrt(variances)
        values = optimum.values
        is_at_rest = optimum.converged or draw_count == _DRAW_COUNTS[-1]
        if is_at_rest and not profile_draw_count:
            # The previous stage's draws have proved enough.
            profile_draw_count = max(draw_count // 4, _DRAW_COUNTS[is_cheap])
        # A move of over a standard error leaves the range that the profiles have covered.
        errors = np.sqrt(np.diag(inference.hessian_covariance))
        is_traced = (
            traced_values is not None and not (np.abs(values - traced_values) > errors).any()
        )
        if inference.is_maximum and is_at_rest and not is_traced:
            evaluate = partial(
                formulation.evaluate, objective, profile_draw_count, needs_hessian=False
            )
            profiles = trace_mixed_profiles(
                evaluate, formulation, optimum, inference.hessian_covariance
            )
            if profiles.better_values is None:
                extents, traced_values = profiles.extents, values
            else:
                values, inference = profiles.better_values, _withhold_errors(inference)
                optimum = replace(optimum, converged=False)
        factors = compute_error_factors(extents, inference.hessian_covariance)
        has_unstable_error &= factors == 1
        if np.isinf(factors).any():
            has_unstable_error[:] = False
            break
        is_final = optimum.converged and inference.is_maximum and not has_unstable_error.any()
        if is_final and draw_count * objective.trip_count >= _MIN_EVALUATION_COUNT:
            break
        previous_variances = variances if inference.is_maximum else np.zeros(len(values))
    return _Stage(
        optimum, widen_errors(inference, factors), draw_count, has_unstable_error, factors
    )


def _withhold_errors(inference: Inference) -> Inference:
    unknown = np.full(inference.covariance.shape, np.nan)
    return replace(inference, covariance=unknown, hessian_covariance=unknown)


def _check_standard_errors(names: list[str]) -> tuple[str, ...]:
    warning = (
        f"The standard errors of {', '.join(names)} are approximate: they still changed by over "
        f"{_TOLERANCE:.0%} from {_DRAW_COUNTS[-2]:,} to {_DRAW_COUNTS[-1]:,} draws."
    )
    return (warning,) if names else ()


def _check_signs(model: Model, formulation: Formulation) -> tuple[str, ...]:
    """Name each lognormal coefficient that has the opposite sign without its distribution."""
    warnings, logit = [], formulation.logit
    signs = {item.name: item.exponential_sign for item in model.coefficients}
    for name, index in formulation.logit_indexes.items():
        estimate, error = logit.estimates[index], np.sqrt(logit.covariance[index, index])
        if (sign := signs[name]) * estimate < norm.ppf(_SIGN_TEST_LEVEL) * error:
            warnings.append(
                f"{name} should be {'negative_lognormal' if sign > 0 else 'lognormal'}: its "
                f"distribution makes it {'positive' if sign > 0 else 'negative'} for every "
                f"resident, but without one its estimate is {estimate:.3g} "
                f"(standard error {error:.2g})."
            )
    return tuple(warnings)
