"""Extends `nesting` to models with nests, correlations or nonlinear terms.

The larger model may add nests and correlations, and free any parameter. The nonlinear terms must be
the same in both. The rest of each model is a standard one, which `nesting` compares.
"""

from collections.abc import Hashable
from dataclasses import replace

import numpy as np

from choiceledger.base.names import compute_name_key
from choiceledger.model.families.interface import LOGIT
from choiceledger.model.families.nested import NestedLogit
from choiceledger.model.structure import Model, Parameter
from choiceledger.queries.radial_code import FloatArray
from choiceledger.tasks.compare.nesting import (
    NO_DOMAINS,
    Domains,
    Restrictions,
    find_restrictions,
    sort_alternatives,
)

# The values at which a parameter of each kind drops out of a model.
_NEUTRAL_VALUES = {"nest": 1.0, "correlation": 0.0}


def find_family_restrictions(
    smaller: Model, larger: Model, values: FloatArray, domains: Domains = NO_DOMAINS
) -> Restrictions | None:
    """Return None unless larger nests smaller. values are larger's estimates."""
    if not all(x.family == LOGIT or isinstance(x.family, NestedLogit) for x in (smaller, larger)):
        return _restrict_by_names(smaller, larger)
    shared_names = {*smaller.nonlinear_names, *larger.nonlinear_names, *smaller.correlated_names}
    for first, second in zip(sort_alternatives(smaller), sort_alternatives(larger), strict=True):
        differences = [first.utility.get(name) != second.utility.get(name) for name in shared_names]
        if first.nonlinear_term != second.nonlinear_term or any(differences):
            return None
    (small_rest, small_extras), (large_rest, large_extras) = map(_split_model, (smaller, larger))
    if not (
        small_extras.keys() <= large_extras.keys()
        and small_rest.parameters
        and large_rest.parameters
    ):
        return None
    axes = dict(zip(larger.parameter_names, np.eye(len(values)), strict=True))
    selection = np.array([axes[name] for name in large_rest.parameter_names])
    restrictions = find_restrictions(small_rest, large_rest, selection @ values, domains)
    if restrictions is None:
        return None
    matrix, targets = restrictions[0] @ selection, restrictions[1]
    for key, parameter in large_extras.items():
        other = small_extras.get(key)
        if other and not other.is_fixed and not parameter.is_fixed:
            continue
        target = _NEUTRAL_VALUES.get(parameter.kind) if other is None else other.value
        if target is None or (parameter.is_fixed and other != parameter):
            return None
        if not parameter.is_fixed:
            matrix, targets = np.vstack([matrix, axes[parameter.name]]), np.append(targets, target)
    return matrix, targets


def _restrict_by_names(smaller: Model, larger: Model) -> Restrictions | None:
    """Return None unless smaller is larger without some terms, or with some parameters fixed.

    Fewer classes or nests are no such restriction: they leave other parameters unidentified.
    """
    kept = {x.name: x for item in smaller.coefficients for x in item.parameters}
    dropped = {x.name for x in larger.coefficients} - {x.name for x in smaller.coefficients}

    def describe_model(model: Model) -> object:
        family = model.family
        if classes := family.get_classes():
            memberships = [{*x} - {y for y in x if y[0] in dropped} for x in classes.memberships]
            family, description = classes.within, (classes.class_names, memberships)
        alternatives = [
            (x.name, x.available, {k: v for k, v in x.utility.items() if k not in dropped})
            for x in model.alternatives
        ]
        return family, alternatives, description if classes else None

    if describe_model(smaller) != describe_model(larger):
        return None
    rows, targets = [], []
    for item in larger.coefficients:
        for parameter in item.parameters:
            zero = replace(parameter, value=0.0, is_fixed=True)
            other = (
                zero if item.name in dropped and not item.distribution else kept.get(parameter.name)
            )
            if other is None or (parameter.is_fixed and other != parameter):
                return None
            if other.is_fixed and not parameter.is_fixed:
                rows.append(larger.parameters.index(parameter))
                targets.append(other.value)
    if len(rows) != len(larger.parameters) - len(smaller.parameters):
        return None
    return np.eye(len(larger.parameters))[rows], np.array(targets)


def _split_model(model: Model) -> tuple[Model, dict[Hashable, Parameter]]:
    """Return the standard rest, and the other parameters. A nest's is keyed by the nest's modes."""
    labels = [compute_name_key(alternative.labels[-1]) for alternative in model.alternatives]
    nests = [nest for outermost in model.nests for nest in outermost.subtree]
    extras: dict[Hashable, Parameter] = {}
    coefficients = []
    for item in model.coefficients:
        if item.location.kind == "nest":
            groups = (nest.alternative_indexes for nest in nests if nest.parameter == item.name)
            extras[frozenset(frozenset(labels[j] for j in group) for group in groups)] = (
                item.location
            )
        elif item.name in model.nonlinear_names:
            extras.update((parameter.name, parameter) for parameter in item.parameters)
        else:
            extras.update((parameter.name, parameter) for _, parameter in item.correlations)
            coefficients.append(replace(item, correlations=()))
    names = {item.name for item in coefficients}
    alternatives = tuple(
        replace(
            item,
            utility={
                key: term
                for key, term in item.utility.items()
                if key in names or not (key or item.nonlinear_term)
            },
        )
        for item in model.alternatives
    )
    return replace(
        model, coefficients=tuple(coefficients), alternatives=alternatives, family=LOGIT
    ), extras
