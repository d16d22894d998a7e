"""The latent class logit: each resident belongs to one of a few classes, for all of their trips.

Within a class the model is an ordinary one, its *class model*. A multinomial logit of the classes'
membership utilities gives the probability of each class. In shapes, C counts classes, L candidates
and M the expressions of the membership utilities.
"""

import itertools
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cached_property, lru_cache

import msgspec
import numpy as np
import scipy
from numpy.typing import NDArray

from choiceledger.base.fixed_costs import count_as_fixed_cost
from choiceledger.model.defaults import Defaults
from choiceledger.model.errors import ModelError
from choiceledger.model.expressions import ONE, Expression, parse_utility
from choiceledger.model.families.graph import Apply, Operand
from choiceledger.model.families.interface import Group, ModelFamily
from choiceledger.model.formulas import Array, compute_softmax
from choiceledger.model.structure import Alternative, Coefficient, Model, Nest, Parameter

MAX_CLASS_COUNT = 6
# A private fit measures the classes' shares at two candidates for each, in one iteration.
MAX_MEMBERSHIP_COEFFICIENT_COUNT = 31
# A start's classes differ from the common estimate by about this fraction of it, or of its unit.
_RELATIVE_DEVIATION, _MIN_DEVIATION = 0.6, 0.3
_RELATIVE_ROUNDING = 1e-9
# This change of a membership utility leaves its class without residents.
_REMOVING_UTILITY = -10.0
_DISTINCTION_LEVEL = 0.001
INDISTINCT_WARNING = (
    "not identified by these data: {} (two classes cannot be told apart; fit fewer classes)"
)


class ClassTable(msgspec.Struct):
    membership: str | float = 0


@dataclass(frozen=True)
class LatentClasses(ModelFamily):
    """Mixes the family `within` over classes.

    Attributes:
        memberships: by class, the terms of its membership utility, as in a `LinearForm`.
    """

    name = "latent class logit"
    within: ModelFamily
    class_names: tuple[str, ...]
    memberships: tuple[tuple[tuple[str | None, Expression], ...], ...]

    @cached_property
    def expressions(self) -> tuple[Expression, ...]:
        """What the membership utilities read of a resident. The first is the constant 1."""
        return tuple(dict.fromkeys([ONE, *(x for terms in self.memberships for _, x in terms)]))

    @cached_property
    def membership_names(self) -> frozenset[str]:
        return frozenset(name for terms in self.memberships for name, _ in terms if name)

    def list_defaults(self) -> Mapping[str, Defaults]:
        return self.within.list_defaults()

    def list_groups(self, alternative_count: int) -> list[Group]:
        return self.within.list_groups(alternative_count)

    def compute_group_terms(
        self, apply: Apply, utilities: Sequence[Operand], coefficients: Mapping[str, Operand]
    ) -> dict[Group, Operand]:
        return self.within.compute_group_terms(apply, utilities, coefficients)

    def list_identified_models(self, model: Model) -> list[Model]:
        """Return every class, with its own fixed values, and the logit of the memberships."""
        names = self.membership_names
        coefficients = [item for item in model.coefficients if item.name not in names]
        models = [
            replace(
                model,
                family=self.within,
                coefficients=tuple(
                    Coefficient(x.name, None, x.get_location(index), None) for x in coefficients
                ),
            )
            for index in range(len(self.class_names))
        ]
        alternatives = (
            Alternative(name, None, None, dict(terms))
            for name, terms in zip(self.class_names, self.memberships, strict=True)
        )
        others = tuple(item for item in model.coefficients if item.name in names)
        models.append(Model(model.choice_column, None, others, tuple(alternatives)))
        return [item for item in models if item.parameters]

    def get_nests(self) -> tuple[Nest, ...]:
        return self.within.get_nests()

    def get_classes(self) -> "LatentClasses":
        return self


def read_classes(
    tables: Mapping[str, ClassTable], within: ModelFamily, coefficient_names: Collection[str]
) -> LatentClasses:
    if not 2 <= len(tables) <= MAX_CLASS_COUNT:
        raise ModelError(f"a model has 2 to {MAX_CLASS_COUNT} classes, not {len(tables)}")
    memberships = []
    for name, table in tables.items():
        if not (name.isascii() and name.isidentifier() and len(name) <= 32):
            raise ModelError(f"class {name!r}: a name has up to 32 ASCII letters, digits and '_'")
        try:
            form = parse_utility(str(table.membership), coefficient_names)
        except ModelError as error:
            raise ModelError(f"membership of {name!r}: {error}") from None
        memberships.append(tuple(form.items()) if table.membership != 0 else ())
    return LatentClasses(within, tuple(tables), tuple(memberships))


def check_classes(model: Model, classes: LatentClasses) -> None:
    """Raise ModelError for what a model with classes cannot have."""
    if model.random_coefficients or model.nonlinear_names:
        raise ModelError(
            "a model with classes has linear utilities, and no distribution but 'discrete'"
        )
    if not any(item.class_locations for item in model.coefficients):
        raise ModelError('the classes are equal; give a parameter distribution = "discrete"')
    utility_names = {name for item in model.alternatives for name in item.utility}
    for item in model.coefficients:
        if item.class_locations and item.name not in utility_names:
            raise ModelError(f"parameter {item.name!r} is discrete, but appears in no utility")
        if item.name in classes.membership_names & {*utility_names, *classes.list_defaults()}:
            raise ModelError(f"parameter {item.name!r} of a membership has a second use")
    if len(classes.membership_names) > MAX_MEMBERSHIP_COEFFICIENT_COUNT:
        raise ModelError(
            f"memberships have at most {MAX_MEMBERSHIP_COEFFICIENT_COUNT} parameters, "
            f"not {len(classes.membership_names)}"
        )


class ClassMixture:
    """Maps a latent class model's parameters to those of its classes. The map is affine.

    Attributes:
        class_model: one class, in which every discrete coefficient is free and unbounded.
        owners: for each parameter, its coefficient's index among the class model's parameters,
            or -1 if it belongs to a membership.
        owned_indices: for each of the class model's parameters, the first index that it owns.
        is_discrete: flags the class model's parameters that differ between the classes.
        is_class_specific: flags the parameters of memberships, and those of one class alone.
        class_jacobians: shape (C, class parameter count, parameter count).
        membership_jacobians: shape (C, M, parameter count).
    """

    def __init__(self, model: Model, classes: LatentClasses) -> None:
        self.model, self.classes = model, classes
        coefficients = [x for x in model.coefficients if x.name not in classes.membership_names]
        self.class_model = replace(
            model, family=classes.within, coefficients=tuple(map(_merge_classes, coefficients))
        )
        names, size = self.class_model.parameter_names, len(model.parameters)
        free = [item for item in coefficients if item.name in names]
        # One row for each parameter's coefficient in the map, and a last one for its constant.
        units = np.eye(size + 1)
        rows = {x.name: x.value * units[-1] for item in model.coefficients for x in item.parameters}
        rows |= dict(zip(model.parameter_names, units, strict=False))
        table = np.zeros((len(classes.class_names), len(free) + len(classes.expressions), size + 1))
        for index, terms in enumerate(classes.memberships):
            table[index, : len(free)] = [rows[item.get_location(index).name] for item in free]
            for name, expression in terms:
                column = len(free) + classes.expressions.index(expression)
                table[index, column] += rows[name] if name else units[-1]
        self._table, self._split = table, len(free)
        self.class_jacobians, self.membership_jacobians = np.hsplit(table[..., :-1], [len(free)])
        self.is_discrete = np.ptp(table[:, : len(free)], axis=0).any(axis=1)
        self.is_class_specific = self.class_jacobians.any(axis=1).sum(axis=0) <= 1
        is_owner = self.class_jacobians.any(axis=0)
        self.owners: NDArray[np.int64] = np.where(is_owner.any(axis=0), is_owner.argmax(axis=0), -1)
        self.owned_indices: NDArray[np.int64] = is_owner.argmax(axis=1)

    def split_candidates(self, candidates: Array) -> Array:
        """Return shape (C, L, class parameter count), for candidates (L, parameter count)."""
        return self._apply_table(candidates)[..., : self._split]

    def compute_log_shares(self, candidates: Array, features: Array) -> Array:
        """Return shape (C, n, L): log-probabilities of the classes, given features (n, M)."""
        utilities = features @ self._apply_table(candidates)[..., self._split :].mT
        return utilities - compute_softmax(utilities)[1]

    def tie_classes(self, class_values: Array) -> Array:
        """Return parameters (..., parameter count) that give every class the same class_values."""
        values: Array = np.where(self.owners < 0, 0, class_values[..., self.owners])
        return values

    def draw_starts(
        self, class_values: Array, units: Array, generator: np.random.Generator, count: int
    ) -> Array:
        """Return count starts whose classes deviate at random from class_values.

        Those are the estimate of the class model, and units the changes of its parameters that
        change utilities by about 1. Equal classes are a stationary point, which no search leaves.
        """
        deviations = generator.normal(size=(count, len(self._table), len(class_values)))
        deviations -= deviations.mean(axis=1, keepdims=True)
        deviations *= np.maximum(_RELATIVE_DEVIATION * np.abs(class_values), _MIN_DEVIATION * units)
        return self.shift_classes(self.tie_classes(class_values), deviations)

    def shift_classes(self, values: Array, changes: Array) -> Array:
        """Add changes (..., C, class parameter count) to the classes' free discrete parameters."""
        steps = np.einsum("...ck,ckp->...p", changes * self.is_discrete, self.class_jacobians)
        return self._apply_bounds(values + steps)

    def merge_classes(self, values: Array, shares: Array, pair: list[int]) -> Array:
        """Give both classes in pair the mean of their coefficients, weighted by shares.

        If fixed values or bounds keep them apart, also remove the smaller class.
        """
        class_values = self.split_candidates(values[np.newaxis])[:, 0]
        changes = np.zeros_like(class_values)
        changes[pair] = np.average(class_values[pair], 0, shares[pair]) - class_values[pair]
        values = self.shift_classes(values, changes)
        first, second = self.split_candidates(values[np.newaxis])[pair]
        if np.allclose(first, second, atol=0):
            return values
        utilities = np.zeros(self.membership_jacobians.shape[:2])
        utilities[pair[shares[pair].argmin()], 0] = _REMOVING_UTILITY
        jacobians = self.membership_jacobians - self.membership_jacobians.mean(axis=0)
        steps = np.linalg.lstsq(np.vstack([*jacobians]), utilities.ravel())[0]
        return self._apply_bounds(values + steps)

    def list_relabelings(self, values: Array) -> tuple[Array, NDArray[np.bool]]:
        """Return the parameters nearest to each permutation of the classes, the identity first.

        Also return whether each is exact, so that it has the likelihood of values.
        """
        tables, inverse = self._permuted_tables
        targets = tables @ np.append(values, 1) - tables[0, :, -1]
        results = self._apply_bounds(targets @ inverse.T)
        errors = np.abs(results @ tables[0, :, :-1].T - targets).max(axis=1)
        return results, errors <= max(_RELATIVE_ROUNDING * np.abs(targets).max(), errors[0])

    def order_classes(self, values: Array, start: Array, units: Array) -> tuple[Array, Array]:
        """Return the equivalent parameters in which the first discrete coefficient ascends.

        If start has different classes, return those that are nearest to it in units instead. The
        second result is their Jacobian by values.
        """
        results, is_exact = self.list_relabelings(values)
        results, (tables, inverse) = results[is_exact], self._permuted_tables
        if self.has_different_classes(start):
            keys = np.square((results - start) / units)[:, self.owners >= 0].sum(axis=1)
        else:
            keys = self.split_candidates(results)[..., self.is_discrete].transpose(2, 0, 1)
        index = np.lexsort(keys.reshape(-1, len(results))[::-1])[0]
        return results[index], inverse @ tables[is_exact][index, :, :-1]

    def find_indistinct_parameters(self, values: Array, covariance: Array) -> NDArray[np.bool]:
        """Flag the memberships, and the coefficients of both classes, if two classes may be equal.

        Their shares then lie on a ridge that no Hessian shows. The likelihood follows the square of
        their difference, so Wald's test is of that square, which quarters its statistic.
        """
        flags, tables = np.zeros(len(values), np.bool), self._table[:, : self._split]
        for first, second in itertools.combinations(tables, 2):
            rows = (first - second)[(first != second).any(axis=1)]
            is_used = rows[:, :-1].any(axis=0)
            if not np.isfinite(block := covariance[is_used][:, is_used]).all() or not is_used.any():
                continue  # A parameter is at a bound, or is already reported as unidentified.
            differences, jacobian = rows @ np.append(values, 1), rows[:, :-1][:, is_used]
            variances = jacobian @ block @ jacobian.T
            if (is_known := np.diag(variances) == 0).any() and differences[is_known].any():
                continue
            differences = differences[~is_known]
            variances = variances[~is_known][:, ~is_known]
            statistic = differences @ np.linalg.solve(variances, differences) / 4
            if scipy.special.chdtrc(len(differences), statistic) > _DISTINCTION_LEVEL:
                flags |= is_used | (self.owners < 0)
        return flags

    def has_different_classes(self, values: Array) -> bool:
        """Return whether two free parameters of one coefficient have different values."""
        return any(np.ptp(values[self.owners == index]) for index in {*self.owners} - {-1})

    @cached_property
    def _permuted_tables(self) -> tuple[Array, Array]:
        """The map for each permutation, relative to its first membership, and the inverse."""
        tables = self._table[list(itertools.permutations(range(len(self._table))))]
        tables[:, :, self._split :] -= tables[:, :1, self._split :]
        tables = tables.reshape(len(tables), -1, tables.shape[-1])
        return tables, np.linalg.pinv(tables[0, :, :-1]).astype(np.float64)

    def _apply_table(self, candidates: Array) -> Array:
        return candidates @ self._table[..., :-1].mT + self._table[:, np.newaxis, :, -1]

    def _apply_bounds(self, values: Array) -> Array:
        return np.clip(values, self.model.lower_bounds, self.model.upper_bounds)


@lru_cache(maxsize=4)
@count_as_fixed_cost()
def find_mixture(model: Model) -> ClassMixture | None:
    """Return None unless model has latent classes."""
    classes = model.family.get_classes()
    return ClassMixture(model, classes) if classes else None


def _merge_classes(coefficient: Coefficient) -> Coefficient:
    if not coefficient.class_locations:
        return coefficient
    location = coefficient.location
    scale = next((item.scale for item in coefficient.parameters if item.scale), None)
    merged = Parameter(coefficient.name, location.kind, 0.0, scale=scale)
    return Coefficient(coefficient.name, None, merged, None)
