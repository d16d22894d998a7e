"""The files with which ActivitySim reproduces a fitted model.

`read_model_coefficients` takes a CSV file with `#` comments, unique values in `coefficient_name`
and a number in every `value`. Estimation mode holds a coefficient fixed if `constrain` is T.
Specifications evaluate the names as Python variables, so a name cannot contain a period.

No single value of a random coefficient gives the model's forecasts. So it has no row of its own in
that file, and a second file of annotation expressions draws it for each person. A third holds the
nests, whose coefficients ActivitySim multiplies along a branch, as the model file does.
"""

import json
from collections.abc import Mapping

import numpy as np

from choiceledger.client.derived.ratios import RatioStatistic, summarize_coefficients
from choiceledger.client.errors import JobError
from choiceledger.model.families.correlated import compute_covariance_factor
from choiceledger.model.families.interface import LOGIT
from choiceledger.model.families.nested import NestedLogit, list_root_members
from choiceledger.model.formulas import apply_to_parameters
from choiceledger.model.structure import Model, Nest

SIGNATURE = "# Coefficients exported by choiceledger"

ANNOTATION_SUFFIX, NEST_SUFFIX = "_annotate_persons.csv", "_nests.yaml"
EXTRA_SUFFIXES = ANNOTATION_SUFFIX, NEST_SUFFIX
# The Box-Muller transform. `rng.normal_for_df` consumes more of a person's uniform numbers than it
# counts, so successive calls are correlated.
_STANDARD_NORMAL = (
    "np.sqrt(-2 * np.log1p(-rng.random_for_df(df).ravel()))"
    " * np.cos(2 * np.pi * rng.random_for_df(df).ravel())"
)


def format_files(
    model: Model,
    estimates: Mapping[str, float],
    standard_errors: Mapping[str, float],
    statistic: RatioStatistic | None,
    source: str,
) -> dict[str, str]:
    """Return each file by what its name adds to the stem of the coefficient file, which is first.

    statistic, if given, replaces each random coefficient with that statistic over residents.
    """
    if statistic not in ("mean", "median", None):
        raise JobError(f"{statistic=} must be 'mean' or 'median'")
    if not (model.family == LOGIT or isinstance(model.family, NestedLogit)):
        raise JobError(f"ActivitySim has no {model.family.name}")
    for name, value in estimates.items():
        if not np.isfinite(value):
            raise JobError(f"{name} is undetermined, and ActivitySim needs every coefficient")
    parameters = model.name_values(estimates.values())
    drawn_names = [
        item.name
        for item in model.coefficients
        if not statistic and item.standard_deviation and parameters[item.standard_deviation.name]
    ]
    comments = [
        f"# {item.name} is drawn for each person by the file that ends with {ANNOTATION_SUFFIX}"
        if item.name in drawn_names
        else f"# {item.name} is the {statistic or 'median'} of a {item.distribution} coefficient"
        for item in model.random_coefficients
    ]
    values, rows = summarize_coefficients(model, parameters, statistic or "median"), {}
    for item in model.coefficients:
        is_fixed = {x.name: standard_errors.get(x.name, 0) == 0 for x in item.parameters}
        summary = {} if item.name in drawn_names else {item.name: all(is_fixed.values())}
        for name, flag in (summary | is_fixed).items():
            if (key := name.replace(".", "_")) in rows:
                raise JobError(f"two coefficients would both be exported as {key}; rename one")
            rows[key] = f"{key},{float(values[name]):.8g},{'T' if flag else 'F'}"
    files = {"": [*comments, "coefficient_name,value,constrain", *rows.values()]}
    if drawn_names:
        files[ANNOTATION_SUFFIX] = _list_annotations(model, parameters, drawn_names)
    if model.nests:
        used_names = {alternative.name for alternative in model.alternatives}
        root = _describe_nest(
            model,
            Nest("root", "", list_root_members(model.nests, len(model.alternatives))),
            used_names,
        )
        files[NEST_SUFFIX] = [
            "NESTS:",
            *(f"  {x}" for x in json.dumps(root, indent=2).split("\n")),
        ]
    header = f"{SIGNATURE} from job {' '.join(source.split())}"
    return {suffix: "\n".join([header, *lines, ""]) for suffix, lines in files.items()}


def _list_annotations(
    model: Model, parameters: Mapping[str, float], drawn_names: list[str]
) -> list[str]:
    """A target that starts with an underscore is temporary, and a scalar if it is in upper case."""
    factor = compute_covariance_factor(apply_to_parameters, model, parameters)
    lines = ["Description,Target,Expression"]
    lines += [f"standard normal,_normal_{name},{_STANDARD_NORMAL}" for name in factor]
    for item in model.random_coefficients:
        terms = (f" + {float(x):.8g} * _normal_{name}" for name, x in factor[item.name].items())
        text = f"{parameters[item.location.name]:.8g}{''.join(terms)}"
        if item.exponential_sign:
            text = f"{item.exponential_sign} * np.exp({text})"
        if item.name in drawn_names:
            lines.append(f"{item.distribution} coefficient,{item.name},{text}")
    return lines


def _describe_nest(model: Model, nest: Nest, used_names: set[str]) -> dict[str, object]:
    """ActivitySim's nests and alternatives share one set of names. This adds to used_names."""
    name = nest.name
    while name in used_names:
        name += "_nest"
    used_names.add(name)
    members = [
        _describe_nest(model, item, used_names)
        if isinstance(item, Nest)
        else model.alternatives[item].name
        for item in nest.members
    ]
    return {"name": name, "coefficient": nest.parameter or 1.0, "alternatives": members}
