"""Derives the starts and units of a nonlinear model's parameters from the attributes' scales.

A parameter inside a function has no effect while the term's coefficient is 0. So ladders first find
the units of those coefficients, and then, with each at half a unit, those of the parameters inside.
"""

import math
from collections.abc import Collection, Mapping
from dataclasses import dataclass, replace

import numpy as np

from choiceledger.fit.argument_roles import find_unmatched_arguments
from choiceledger.fit.ladders import (
    BEND_UTILITY,
    LONG_LADDER_LENGTH,
    compute_peak_threshold,
    create_null_parameters,
    measure_ladders,
)
from choiceledger.fit.session import FitSession, Procedure
from choiceledger.fit.tuning import TUNING
from choiceledger.model.families.reparameterization import (
    ArgumentScale,
    Product,
    find_products,
    list_terms,
    solve_levels,
)
from choiceledger.model.families.transforms import Argument, Transform
from choiceledger.model.structure import Model, Parameter
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import FitTask

# An argument of this size is negligible, and its reciprocal is finite in float32.
_NEGLIGIBLE_VALUE = 1e-20
# A ladder that bends below this value bends at every scale, as log(k + x) does where x is 0.
_MIN_OFFSET = 1e-5
# Halfway between the first two lengths of a long ladder.
_MAX_POLE_MAGNITUDE = 6e-8
# Of an indicator across a trip's alternatives. Rounding gives far less.
_MIN_LEVEL_STDDEV = 0.01
# Three ladders share a resident's vector, and each peak must show at a third of its usual mass.
_MIN_PEAK_MASS = 1 / 8
# Halfway between a logarithm and a straight line, either of which may be another term.
_EXPONENT_START = 0.5
# By role, the fraction of a parameter's magnitude above which it is searched in its logarithm.
_LINEAR_FRACTIONS = {"rate": 0.3, "offset": 0.3, "divisor": 0.01}
_SINGULAR_RATE_FRACTION = 0.03


@dataclass(frozen=True)
class NonlinearStarts:
    """The arguments of a `Reparameterization`, and what else the ladders found.

    Attributes:
        model: its starts are the origin of the fit's own ladders.
        given_values: the starts from the model file or an earlier fit, by parameter name.
    """

    model: Model
    products: list[Product]
    references: dict[str, FloatArray]
    argument_scales: dict[str, ArgumentScale]
    given_values: dict[str, float]
    exponent_names: frozenset[str]


def create_first_incumbent(model: Model) -> FloatArray:
    """Return the null parameters, with every coefficient that multiplies a term at zero."""
    return create_null_parameters(model, _find_outer_names(model))


def measure_nonlinear_starts(session: FitSession, task: FitTask) -> Procedure[NonlinearStarts]:
    scaler = _Scaler(session, task)
    yield from scaler.measure_coefficients()
    yield from scaler.measure_arguments()
    if pole_names := scaler.find_poles():
        scaler = _Scaler(session, task, pole_names)
        yield from scaler.measure_coefficients()
        yield from scaler.measure_arguments()
    yield from scaler.measure_levels()
    references = yield from scaler.measure_references()
    return scaler.collect_starts(references)


def _find_outer_names(model: Model) -> set[str]:
    """Return the coefficients of nonlinear terms that only ever multiply them."""
    terms = list_terms(model) if model.nonlinear_names else []
    return set(model.nonlinear_names).difference(*(x.inner_names | x.divisor_names for x in terms))


class _Scaler:
    """Keys are coefficient names. A lognormal coefficient's value is its median.

    The parameters in pole_names make a utility infinite at 0. They are ratios, and start at 1.
    """

    def __init__(
        self, session: FitSession, task: FitTask, pole_names: Collection[str] = ()
    ) -> None:
        self._pole_names = pole_names
        self._session, self._model = session, (model := session.model)
        self._terms = list_terms(model)
        self._products = {item.name: item for item in find_products(model)}
        self._locations = {
            item.name: item.location
            for item in model.coefficients
            if item.name in model.nonlinear_names and not item.location.is_fixed
        }
        self._outer_names = _find_outer_names(model) & self._locations.keys()
        transforms = [term.transform for term in self._terms if term.transform]
        self._arguments = {
            x.name: x for item in transforms for x in item.arguments if x.name in self._locations
        }
        multiplied = [x for x in self._terms if not x.transform and x.names & self._outer_names]
        self._loose_arguments = {
            name: item
            for name, item in find_unmatched_arguments(multiplied).items()
            if name in self._model.parameter_names and name not in self._arguments
        }
        self._arguments |= self._loose_arguments
        inner_names = {name for term in self._terms for name in term.inner_names}
        self._unmatched_names = {
            name
            for name, item in self._locations.items()
            if name in inner_names - self._arguments.keys() and not item.is_dimensionless
        }
        # A fit that starts again before its first move passes its first incumbent as starts.
        first = model.name_values(session.round_parameters(create_first_incumbent(model)))
        self._given_values = {
            x.name: x.value for x in model.parameters if x.has_start and not x.is_default_start
        } | {name: x for name, x in task.start_values.items() if first.get(name, x) != x}
        self._origin = create_first_incumbent(model)
        for name, argument in self._arguments.items():
            if argument.role != "exponent":
                self._set_value(
                    name, argument.sign * (1 if name in pole_names else _NEGLIGIBLE_VALUE)
                )
            elif self._locations[name].kind == "coefficient":
                self._set_value(name, argument.root + argument.sign * _EXPONENT_START)
        for name in (name for name, item in self._products.items() if item.is_divisor):
            self._set_value(name, 1 / _NEGLIGIBLE_VALUE)
        # The multipliers' starts, and the change in each other parameter that bends its term.
        self._starts: dict[str, float] = {}
        self._magnitudes: dict[str, float] = {}
        for name in (x for x, item in self._loose_arguments.items() if item.role == "exponent"):
            self._set_value(name, self._choose_start(name))

    def measure_coefficients(self) -> Procedure[None]:
        """Set each coefficient on which another parameter's effect depends to half a unit."""
        names = {name for item in self._products.values() for name in item.multipliers}
        multiplier_names = self._outer_names & names | {
            name
            for name in self._outer_names - self._products.keys()
            if self._locations[name].is_default_start
        }
        unscaled_names = self._unmatched_names | {
            name for name, item in self._arguments.items() if item.role != "exponent"
        }
        names = multiplier_names.union(
            *(x.names & self._outer_names for x in self._terms if x.inner_names & unscaled_names)
        )
        depths = {name: len(self._get_multipliers(name)) for name in names}
        depths |= dict.fromkeys(self._unmatched_names, 0)
        for depth in sorted(set(depths.values())):
            selected = [name for name in sorted(depths) if depths[name] == depth]
            stddevs = yield from self._measure_stddevs(selected, self._origin)
            for name, stddev in stddevs.items():
                if name not in self._unmatched_names:
                    self._scale_coefficient(name, stddev, name in multiplier_names)
                elif not math.isnan(stddev):
                    # It has an effect on its own, so the fit's own ladders will find its unit.
                    self._unmatched_names.remove(name)
                    if self._locations[name].value == 0:
                        self._scale_coefficient(name, stddev, False)

    def measure_arguments(self) -> Procedure[None]:
        signs = {name: x.sign for name, x in self._arguments.items() if x.role != "exponent"}
        signs |= {x: 1.0 for x in self._unmatched_names if self._locations[x].kind == "coefficient"}
        self._magnitudes = {x: scale for x in signs if (scale := self._locations[x].scale)}
        self._magnitudes |= dict.fromkeys(self._pole_names, 1.0)
        names = sorted(signs.keys() - self._magnitudes.keys())
        while names:
            for name in self._loose_arguments.keys() & self._magnitudes.keys():
                self._set_value(name, self._choose_start(name))
            stddevs = yield from self._measure_stddevs(names, self._origin, signs)
            for name, stddev in stddevs.items():
                argument, magnitude = self._arguments.get(name), BEND_UTILITY / stddev
                if magnitude > (_MIN_OFFSET if argument and argument.role == "offset" else 0):
                    self._magnitudes[name] = magnitude
            # In k * (x - m), m has an effect only once k has its start.
            loose_names = self._loose_arguments.keys() & names
            has_progress = loose_names & self._magnitudes.keys()
            names = sorted(loose_names - self._magnitudes.keys()) if has_progress else []
        for name in signs.keys() & self._arguments.keys():
            self._magnitudes.setdefault(name, 1.0)

    def find_poles(self) -> set[str]:
        """Return each s whose ladder bends at its first length, as in 1 / (1 - z + s * z).

        The rate of a single attribute has no pole, and may be that small.
        """
        rate_names = {
            item.name
            for term in self._terms
            if term.transform and term.transform.attribute_count == 1
            for item in term.transform.arguments
            if item.role != "divisor"
        }
        names = self._arguments.keys() - rate_names
        return {x for x in names if self._magnitudes.get(x, 1) < _MAX_POLE_MAGNITUDE}

    def measure_levels(self) -> Procedure[None]:
        """Find each b * x ** k whose level constants do not take up, because x is often 0.

        At k = 0 the term is b * (x > 0). So b's ladder bends although the constants follow it.
        """
        origin, names = create_first_incumbent(self._model), []
        slopes = np.zeros((len(origin), len(origin)))
        for name, product in self._products.items():
            transform, own = product.transform, [x for x in self._terms if name in x.names]
            if not (transform and product.has_level) or self._locations[name].kind == "mu":
                continue
            roots = {x.name: np.array(x.root) for x in transform.arguments}
            if (
                all(x.role == "exponent" and x.name in self._locations for x in transform.arguments)
                and not any(x.attributes or len(x.names) > 1 for x in own)
                and np.isclose(transform.evaluate(roots, 1.0)[0], 1)
            ):
                names.append(name)
                origin[[*map(self._get_index, roots)]] = [*roots.values()]
                for item in (x for x in self._model.coefficients if x.name in product.levels):
                    index = self._model.parameter_names.index(item.location.name)
                    slopes[self._get_index(name), index] = -product.levels[item.name]
        stddevs = yield from self._measure_stddevs(names, origin, None, slopes)
        for name in (name for name, x in stddevs.items() if x > _MIN_LEVEL_STDDEV):
            self._products[name] = self._products[name]._replace(has_level=False)

    def measure_references(self) -> Procedure[dict[str, FloatArray]]:
        """Return the typical attributes of each product's transform."""
        references: dict[str, FloatArray] = {}
        pending: dict[int, dict[str, Argument]] = {}
        for name, product in self._products.items():
            if product.transform and not self._find_same_transform(product):
                arguments = product.transform.primary_arguments
                references[name] = np.array([self._derive_reference(x) for x in arguments])
                for index, argument in enumerate(arguments):
                    if argument.is_exponential and argument.name in self._arguments:
                        pending.setdefault(index, {})[name] = argument
        for index, arguments_by_name in pending.items():
            for name, value in (yield from self._measure_exponentials(arguments_by_name)).items():
                references[name][index] = value
        for name, product in self._products.items():
            if other_name := self._find_same_transform(product):
                references[name] = references[other_name].copy()
        return references

    def collect_starts(self, references: dict[str, FloatArray]) -> NonlinearStarts:
        null_values = self._model.name_values(create_first_incumbent(self._model))
        values = {name: null_values[self._locations[name].name] for name in self._outer_names}
        values |= self._starts | {name: self._choose_start(name) for name in self._arguments}
        values = {self._locations[name].name: value for name, value in values.items()}
        nonzero_names = self._starts.keys() | self._arguments.keys()

        def replace_start(item: Parameter) -> Parameter:
            if item.name not in values:
                return item
            has_start = item.name.partition(".")[0] in nonzero_names and item.kind != "mu"
            return replace(item, value=values[item.name], has_start=has_start)

        scales = {
            name: ArgumentScale(1.0)
            for name, item in self._arguments.items()
            if item.role == "exponent" and self._locations[name].kind == "coefficient"
        }
        for name, magnitude in self._magnitudes.items():
            argument = self._arguments.get(name)
            fraction = _LINEAR_FRACTIONS.get(argument.role) if argument else None
            if argument and argument.role == "rate" and self._is_singular_at_zero(argument):
                # Just beyond zero, log(1 + k * x) is undefined for the largest x.
                fraction = _SINGULAR_RATE_FRACTION
            scales[name] = ArgumentScale(magnitude * (fraction or 1), fraction is not None)
        given_values = {x: y for x, y in self._given_values.items() if x not in self._arguments}
        model = self._model.replace_parameters(replace_start)
        names = frozenset(x for x, item in self._arguments.items() if item.role == "exponent")
        products = [*self._products.values()]
        return NonlinearStarts(model, products, references, scales, given_values, names)

    def _scale_coefficient(self, name: str, stddev: float, is_multiplier: bool) -> None:
        location, product = self._locations[name], self._products.get(name)
        is_positive = location.lower >= 0 or (location.value > 0 and location.upper > 0)
        value = (1 if is_positive else -1) * TUNING.start_utility / stddev
        # The differences of a logarithm have no unit.
        is_logarithm = product and product.transform and product.transform.operator == "log"
        if math.isnan(value) or (is_logarithm and product and product.has_level):
            divisor = math.prod(map(self._get_value, self._get_multipliers(name)))
            value = location.value if is_multiplier and location.kind != "mu" else 0.0
            value = value or math.copysign(1 / (divisor or 1.0), 1 if is_positive else -1)
        self._set_value(name, value)
        if is_multiplier:
            self._starts[name] = float(self._origin[self._get_index(name)])

    def _choose_start(self, name: str) -> float:
        """At zero, an exponent or a rate may leave a term that constants take up, or none."""
        argument, location = self._arguments[name], self._locations[name]
        magnitude = self._magnitudes.get(name, _EXPONENT_START)
        is_singular = self._is_singular_at_zero(argument)
        value = self._given_values.get(location.name)
        if value is None and argument.role == "exponent":
            value = argument.root or location.value
            # (x**k - 1) / k counts as boxcox(x, k), but is undefined at 0.
            is_singular |= any(
                x.transform and x.transform.operator == "boxcox" and name in x.inner_names
                for x in self._terms
            )
        if argument.role == "rate" and argument.sign < 0:
            # Whoever writes log(1 - k * x) expects k > 0, where only a small k is defined.
            magnitude *= -2 * _SINGULAR_RATE_FRACTION
        is_singular |= name in self._pole_names
        if name in self._loose_arguments.keys() - self._pole_names and argument.role != "exponent":
            # At the bend itself, a term with two such parameters may be saturated.
            magnitude /= 2
        if value is None or value == argument.root:
            value = argument.root + is_singular * argument.sign * magnitude
        if not location.lower < value < location.upper and location.name not in self._given_values:
            value = -value if location.lower < -value < location.upper else value
        return min(max(value, location.lower), location.upper)

    def _is_singular_at_zero(self, argument: Argument) -> bool:
        if argument.role in ("offset", "divisor") or argument.name in self._loose_arguments:
            return True
        own = [term for term in self._terms if argument.name in term.inner_names]
        for term in (term for term in own if term.transform):
            assert term.transform
            if term.transform.operator == "boxcox":
                continue
            values = {x.name: np.array(x.root + (x != argument)) for x in term.transform.arguments}
            group = [item for item in own if item.names == term.names]
            if (
                not (any(item.attributes for item in own) and term.transform.has_references)
                or term.transform.evaluate(values, 1.0)[0] == 0
                or solve_levels(self._model, self._terms, group)[1]
            ):
                return True
        return False

    def _derive_reference(self, argument: Argument) -> float:
        """Return the attribute at which the transform bends, or 0 for an exponential."""
        magnitude = self._magnitudes.get(argument.name, 1.0)
        if argument.is_exponential:
            return 0.0
        return 1 / magnitude if argument.role == "rate" else magnitude

    def _measure_exponentials(
        self, arguments: Mapping[str, Argument]
    ) -> Procedure[dict[str, float]]:
        """Return the typical z in exp(k * z) by the name of its coefficient.

        The term's unit at k, over that at -k, is exp(2 * k * z). For boxcox(x, k) at k = 1, it is
        (x - 1) / (1 - 1 / x) = x, unless the level cancels among the alternatives.
        """
        origin, stddevs = self._origin.copy(), []
        null_indices = [
            *map(self._get_index, self._outer_names - self._starts.keys() | {*arguments})
        ]
        origin[null_indices] = create_first_incumbent(self._model)[null_indices]
        steps = {name: self._magnitudes.get(item.name, 1.0) for name, item in arguments.items()}
        for sign in (1, -1):
            for name, argument in arguments.items():
                origin[self._get_index(argument.name)] = argument.root + sign * steps[name]
            stddevs.append((yield from self._measure_stddevs([*arguments], origin)))
        references = {}
        for name, argument in arguments.items():
            transform = self._products[name].transform
            assert transform
            alternatives = {term.alternative for term in self._terms if name in term.names}
            has_level = len(alternatives) < len(self._model.alternatives)
            divisor = steps[name] * (1 if transform.operator == "boxcox" and has_level else 2)
            if transform.operator != "boxcox":
                # The transform may negate the attribute, or divide by the exponential.
                divisor = self._compute_log_ratio(transform, argument, steps[name]) or math.inf
            logarithm = math.log(stddevs[0][name] / stddevs[1][name])
            references[name] = float(np.nan_to_num(logarithm / divisor))
        return references

    @np.errstate(all="ignore")
    def _compute_log_ratio(self, transform: Transform, argument: Argument, step: float) -> float:
        """Return the logarithm of the transform at step over that at -step, per unit attribute."""
        values = {item.name: np.array(self._get_value(item.name)) for item in transform.arguments}
        values[argument.name] = argument.root + np.array([step, -step])
        attributes = np.ones(transform.attribute_count)
        attributes[argument.attribute_index] /= step
        first, second = transform.evaluate(values, attributes)[0]
        return step * float(np.log(np.abs(first / second)))

    def _measure_stddevs(
        self,
        names: list[str],
        origin: FloatArray,
        signs: Mapping[str, float] | None = None,
        follower_slopes: FloatArray | None = None,
    ) -> Procedure[dict[str, float]]:
        if not names:
            return {}
        noise = _MIN_PEAK_MASS / compute_peak_threshold(1.0)
        share = self._session.compute_share(math.sqrt(math.ceil(len(names) / 3)), noise)
        share = min(max(share, TUNING.min_round_share / 2), TUNING.scale_share)
        indices = np.array([*map(self._get_index, names)])
        stddevs, _, _ = yield from measure_ladders(
            self._session, indices, LONG_LADDER_LENGTH, share, (), origin, signs, follower_slopes
        )
        return dict(zip(names, stddevs.tolist(), strict=True))

    def _find_same_transform(self, product: Product) -> str | None:
        """Return a multiplier of product that has the same transform."""
        others = (self._products.get(name) for name in sorted(product.multipliers))
        names = (x.name for x in others if x and x.transform and x.transform == product.transform)
        return next(names, None)

    def _get_multipliers(self, name: str) -> Collection[str]:
        return sorted(self._products[name].multipliers) if name in self._products else ()

    def _get_index(self, name: str) -> int:
        return self._model.parameter_names.index(self._locations[name].name)

    def _get_value(self, name: str) -> float:
        location = next(item.location for item in self._model.coefficients if item.name == name)
        value = float(self._model.name_values(self._origin)[location.name])
        return math.exp(min(value, 100)) if location.kind == "mu" else value

    def _set_value(self, name: str, value: float) -> None:
        is_lognormal = self._locations[name].kind == "mu"
        self._origin[self._get_index(name)] = math.log(abs(value)) if is_lognormal else value
