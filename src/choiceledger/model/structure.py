"""The parsed form of a model file."""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from choiceledger.base.names import compute_name_key
from choiceledger.model.expressions import (
    Expression,
    LinearForm,
    has_reference,
    has_restricted_argument,
    iterate_column_names,
    iterate_references,
)
from choiceledger.model.families.interface import LOGIT, Mixing, ModelFamily

Distribution = Literal["normal", "lognormal", "negative_lognormal"]
# No model file has a "position". It is a coordinate in which a fit searches a nonlinear term.
ParameterKind = Literal[
    "coefficient", "mean", "sd", "mu", "sigma", "nest", "exponent", "correlation", "position"
]

MIN_NEST_PARAMETER = 0.05


@dataclass(frozen=True)
class Parameter:
    """One number of the model.

    Attributes:
        name: the reported name, such as b_cost or b_time.mu.
        value: the starting value or, if is_fixed, the value.
        has_start: whether the model file or the parameter's role gave that value.
        scale: the size of a substantial change, if the model file gave one.
        is_default_start: whether value is a constant that the parameter's role gave.
    """

    name: str
    kind: ParameterKind
    value: float
    is_fixed: bool = False
    has_start: bool = False
    lower: float = -math.inf
    upper: float = math.inf
    scale: float | None = None
    is_default_start: bool = False

    @property
    def is_standard_deviation(self) -> bool:
        """Whether this is a standard deviation, in which the likelihood is even."""
        return self.kind in ("sd", "sigma")

    @property
    def is_dimensionless(self) -> bool:
        """Whether this multiplies no attribute, so that its scale is known without diaries."""
        return self.kind in ("nest", "exponent", "correlation", "position")


@dataclass(frozen=True)
class Coefficient:
    """A name that appears in utilities or nests. It is random if it has a distribution.

    correlations pair the names of earlier random coefficients, in their order, with a parameter.
    If it differs by latent class, location is its value in the first class, and class_locations
    are those in the others.
    """

    name: str
    distribution: Distribution | None
    location: Parameter
    standard_deviation: Parameter | None
    correlations: tuple[tuple[str, Parameter], ...] = ()
    class_locations: tuple[Parameter, ...] = ()

    def get_location(self, class_index: int) -> Parameter:
        return self.parameters[class_index] if self.class_locations else self.location

    @property
    def parameters(self) -> tuple[Parameter, ...]:
        correlations = (parameter for _, parameter in self.correlations)
        own = filter(None, (self.location, self.standard_deviation))
        return (*own, *self.class_locations, *correlations)

    @property
    def exponential_sign(self) -> int:
        """s if the coefficient is s * exp(a normal variable), and 0 otherwise."""
        return {"lognormal": 1, "negative_lognormal": -1}.get(self.distribution or "", 0)


@dataclass(frozen=True)
class Alternative:
    name: str
    code: str | None
    available: Expression | None
    utility: LinearForm = field(hash=False)

    @property
    def labels(self) -> tuple[str, ...]:
        """The values of the choice column that select this alternative."""
        return (self.name,) if self.code is None else (self.name, self.code)

    @property
    def nonlinear_term(self) -> Expression | None:
        """The part of the utility that is not linear in the coefficients, with any offset."""
        term = self.utility.get(None)
        return term if term and has_reference(term) else None


@dataclass(frozen=True)
class Nest:
    """members are indexes of alternatives, or nests.

    The coefficient named parameter is the nest's scale divided by the scale of its parent.
    """

    name: str
    parameter: str
    members: tuple["int | Nest", ...]

    @property
    def subtree(self) -> tuple["Nest", ...]:
        """This nest and every nest within it."""
        children = (member for member in self.members if isinstance(member, Nest))
        return (self, *(nest for child in children for nest in child.subtree))

    @property
    def alternative_indexes(self) -> frozenset[int]:
        return frozenset(j for nest in self.subtree for j in nest.members if isinstance(j, int))


@dataclass(frozen=True)
class Model:
    """A choice model. Parameter vectors hold the free parameters, in `parameters` order.

    Attributes:
        weight_column: the diary column that holds the weights. See `has_trip_weights`.
        max_weight: larger weights are reduced to it. It is 1 without weight_column, and infinite
            if neither the model file nor the data dictionary gives one.
        family: turns utilities into probabilities, and may mix them over latent classes.
        resident_expressions: each has one value for a whole diary. A trip needs all of them.
    """

    choice_column: str
    filter: Expression | None
    coefficients: tuple[Coefficient, ...]
    alternatives: tuple[Alternative, ...]
    weight_column: str | None = None
    max_weight: float = 1.0
    family: ModelFamily = LOGIT
    resident_expressions: tuple[Expression, ...] = ()

    @property
    def nests(self) -> tuple[Nest, ...]:
        """The outermost nests of a nested logit. A cross-nested logit has none."""
        return self.family.get_nests()

    @property
    def mixing(self) -> Mixing:
        if self.family.get_classes():
            return "discrete"
        return "normal" if self.random_coefficients else "none"

    @property
    def has_trip_weights(self) -> bool:
        """Whether each trip may have its own weight.

        Random coefficients and classes join a diary's trips in one likelihood, with one weight.
        """
        is_panel = self.random_coefficients or self.resident_expressions
        return self.weight_column is not None and not is_panel

    @property
    def is_standard(self) -> bool:
        """Whether utilities are linear, coefficients independent and the family the logit."""
        return self.family == LOGIT and not (self.nonlinear_names or self.correlated_names)

    @cached_property
    def nonlinear_names(self) -> frozenset[str]:
        """The coefficients that appear in a nonlinear term."""
        terms = (alternative.nonlinear_term for alternative in self.alternatives)
        return frozenset(name for term in terms for name in iterate_references(term))

    @cached_property
    def has_restricted_domain(self) -> bool:
        """Whether a coefficient is in the argument of a logarithm, a root or a power."""
        terms = (alternative.nonlinear_term for alternative in self.alternatives)
        return any(map(has_restricted_argument, terms))

    @cached_property
    def correlated_names(self) -> frozenset[str]:
        pairs = ((item.name, other) for item in self.coefficients for other, _ in item.correlations)
        return frozenset(name for pair in pairs for name in pair)

    def name_values(self, values: Iterable[Any]) -> dict[str, Any]:
        """Return every parameter by name: values for the free ones, and the fixed numbers."""
        fixed = {x.name: x.value for item in self.coefficients for x in item.parameters}
        return fixed | dict(zip(self.parameter_names, values, strict=True))

    def replace_parameters(self, function: Callable[[Parameter], Parameter]) -> "Model":
        """Apply function to every location and standard deviation."""
        coefficients = (
            replace(
                item,
                location=function(item.location),
                standard_deviation=item.standard_deviation and function(item.standard_deviation),
                class_locations=tuple(map(function, item.class_locations)),
            )
            for item in self.coefficients
        )
        return replace(self, coefficients=tuple(coefficients))

    @cached_property
    def parameters(self) -> tuple[Parameter, ...]:
        return tuple(
            parameter
            for coefficient in self.coefficients
            for parameter in coefficient.parameters
            if not parameter.is_fixed
        )

    @cached_property
    def parameter_names(self) -> tuple[str, ...]:
        return tuple(parameter.name for parameter in self.parameters)

    @cached_property
    def random_coefficients(self) -> tuple[Coefficient, ...]:
        return tuple(coefficient for coefficient in self.coefficients if coefficient.distribution)

    @property
    def start_values(self) -> NDArray[np.float64]:
        return np.array([parameter.value for parameter in self.parameters])

    @property
    def lower_bounds(self) -> NDArray[np.float64]:
        return np.array([parameter.lower for parameter in self.parameters])

    @property
    def upper_bounds(self) -> NDArray[np.float64]:
        return np.array([parameter.upper for parameter in self.parameters])

    @cached_property
    def column_names(self) -> tuple[str, ...]:
        """Every diary column that the model reads, the choice column first."""
        expressions = [self.filter]
        for alternative in self.alternatives:
            expressions += [alternative.available, *alternative.utility.values()]
        expressions += self.resident_expressions
        names = [self.choice_column]
        for expression in filter(None, expressions):
            names += iterate_column_names(expression)
        if self.weight_column is not None:
            names.append(self.weight_column)
        return tuple(dict.fromkeys(names))


def normalize_label(label: str) -> str | float:
    """Return a key under which 'Car' equals ' car', and '2' equals '2.0'."""
    try:
        # float() ignores underscores, which would make the codes 1_12 and 11_2 equal.
        number = math.nan if "_" in label else float(label)
    except ValueError:
        number = math.nan
    if math.isfinite(number):
        return number
    return compute_name_key(label)
