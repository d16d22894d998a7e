"""Checks coefficients that a researcher supplies, as from a paper or a restricted model."""

import numpy as np
from msgspec.structs import replace

from choiceledger.dictionary.errors import suggest_name
from choiceledger.estimation.measurement.matrices import pack_triangle
from choiceledger.model.errors import ModelError
from choiceledger.model.specification import parse_model
from choiceledger.model.structure import MIN_NEST_PARAMETER
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import FittedModel
from choiceledger.tasks.requests import GIVEN_PREFIX, GivenCoefficients

_MAX_MAGNITUDE = 1e30
# Of the correlations. A published matrix is rounded.
_TOLERANCE = 0.02


def create_fitted_model(given: GivenCoefficients) -> FittedModel:
    """Raise ModelError unless given has a valid value for each free parameter, and no other."""
    model = parse_model(given.model, limits_size=True)
    names = model.parameter_names
    if not given.name.isprintable():
        raise ModelError(f"the model's name {given.name!r} contains an unprintable character")
    for name in given.values:
        if name not in names:
            raise ModelError(f"the model has no free parameter {name!r}{suggest_name(name, names)}")
    if missing_names := [name for name in names if name not in given.values]:
        raise ModelError(
            f"no value for {', '.join(missing_names)}; list each in the coefficients, or give it "
            "`fixed` in the model file"
        )
    for item in model.parameters:
        # The other bounds only direct a fit.
        limits = {"nest": (MIN_NEST_PARAMETER, 1.0), "correlation": (-1.0, 1.0)}
        lower, upper = limits.get(item.kind, (-_MAX_MAGNITUDE, _MAX_MAGNITUDE))
        if item.kind == "nest":
            lower, upper = min(lower, item.lower), max(upper, item.upper)
        # An estimate at a bound was rounded to float32.
        if not lower - 1e-6 <= (value := given.values[item.name]) <= upper + 1e-6:
            advice = "; for a scale mu as in Biogeme, give 1 / mu" * (item.kind == "nest")
            raise ModelError(f"{item.name} = {value:g} is outside [{lower:g}, {upper:g}]{advice}")
    covariance = b""
    if given.covariance:
        order = [[*given.values].index(name) for name in names]
        covariance = pack_triangle(_check_covariance(given)[np.ix_(order, order)])
    values = tuple(given.values[name] for name in names)
    return FittedModel(given.model, values, covariance=covariance, job_id=GIVEN_PREFIX + given.name)


def add_outage_covariance(fit: FittedModel, source: FittedModel, answered: bytes) -> FittedModel:
    """Add what the covariance of source has beyond answered, that for the residents it reached."""
    if not len(fit.covariance) == len(source.covariance) == len(answered):
        return fit
    own, whole, part = (
        np.frombuffer(x, "<f8") for x in (fit.covariance, source.covariance, answered)
    )
    return replace(fit, covariance=(own + (whole - part)).astype("<f8").tobytes())


def _check_covariance(given: GivenCoefficients) -> FloatArray:
    size = len(given.values)
    if {len(given.covariance), *map(len, given.covariance)} != {size}:
        raise ModelError(f"the covariance must have {size} rows and columns, one for each value")
    matrix = np.array(given.covariance, np.float64)
    if not ((np.abs(matrix) < _MAX_MAGNITUDE**2).all() and (np.diag(matrix) >= 0).all()):
        raise ModelError("the covariance has a negative variance, or an entry that is not finite")
    errors = np.sqrt(np.diag(matrix)).clip(1e-100)
    correlations = matrix / np.outer(errors, errors)
    if np.abs(correlations - correlations.T).max() > _TOLERANCE:
        raise ModelError("the covariance is not symmetric")
    if np.linalg.eigvalsh(correlations)[0] < -_TOLERANCE:
        raise ModelError("the covariance is not positive semidefinite")
    return (matrix + matrix.T) / 2
