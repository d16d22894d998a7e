"""Groups models under *union models*, of which each member is a linear restriction.

A model's *structure* is everything but the terms of its *linear coefficients*: those that are not
random, and enter linearly. Models of one structure share a union, whose linear terms span theirs.
So a member may drop terms, merge them under one coefficient, rescale or transform them.
"""

import functools
import itertools
import tomllib
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace

import numpy as np
import tomli_w

from choiceledger.base.names import compute_name_key
from choiceledger.model.checks.identification import expand_expression
from choiceledger.model.data.columns import ColumnReader
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.errors import ModelError
from choiceledger.model.expressions import Column, Expression, LabelMatch, Number, Operation
from choiceledger.model.specification import MAX_PARAMETER_COUNT, parse_model
from choiceledger.model.structure import Coefficient, Model
from choiceledger.queries.radial_code import FloatArray
from choiceledger.tasks.common.models import iterate_leaves

# A fit's cost grows faster than its size. A union has at most this many parameters more than
# 1.5 times its largest member's.
_MAX_ADDED_COUNT = 8
# Of a unit vector. A smaller residual or weight is rounding error.
_TOLERANCE = 1e-9
_SYNTHETIC_TRIP_COUNT = 2048
_SYMBOLS = {
    "add": "+",
    "multiply": "*",
    "divide": "/",
    "power": "**",
    "equal": "==",
    "not_equal": "!=",
    "less": "<",
    "less_equal": "<=",
    "greater": ">",
    "greater_equal": ">=",
    "logical_and": "and",
    "logical_or": "or",
}
_FUNCTION_NAMES = {"absolute": "abs", "maximum": "max", "minimum": "min", "logical_not": "not"}

# One coefficient's expression in each alternative that has it, by the alternative's index.
_Terms = tuple[tuple[int, Expression], ...]


@dataclass
class Union:
    """With one member, model_text is that member's own."""

    model_text: str
    member_indices: list[int]
    max_size: int
    model: Model = field(init=False)

    def __post_init__(self) -> None:
        self.model = parse_model(self.model_text)


def group_models(texts: Sequence[str], labels: Mapping[str, Sequence[str]]) -> list[Union]:
    """Assign each model to the first union that can take it, the largest models first.

    labels holds all values of each column that has few, by the column's name key.
    """
    models = [parse_model(text) for text in texts]
    unions: dict[object, list[Union]] = {}
    for index in sorted(range(len(texts)), key=lambda index: -len(models[index].parameters)):
        model = models[index]
        candidates = unions.setdefault(_describe_structure(model), [])
        for union in candidates:
            if _extend_union(union, model, labels):
                union.member_indices.append(index)
                break
        else:
            max_size = min(3 * len(model.parameters) // 2 + _MAX_ADDED_COUNT, MAX_PARAMETER_COUNT)
            candidates.append(Union(texts[index], [index], max_size))
    return list(itertools.chain.from_iterable(unions.values()))


def create_union_text(
    base_text: str, member: Model, labels: Mapping[str, Sequence[str]]
) -> str | None:
    """Return base_text with the linear terms that member needs, if it can take them."""
    union = Union(base_text, [0], MAX_PARAMETER_COUNT)
    is_alike = _describe_structure(union.model) == _describe_structure(member)
    return union.model_text if is_alike and _extend_union(union, member, labels) else None


def find_embedding(union: Model, member: Model) -> FloatArray | None:
    """Return the matrix that maps member's parameters to union's with equal probabilities.

    Return None if member is no restriction of union. Bounds are ignored.
    """
    if _describe_structure(union) != _describe_structure(member):
        return None
    spanning, linear = _list_spanning_coefficients(union), _list_linear_coefficients(member)
    weights, is_spanned = _express_terms(union, spanning, member, linear)
    if not is_spanned.all():
        return None
    rows, columns = union.parameter_names, member.parameter_names
    matrix = np.equal.outer(rows, columns).astype(np.float64)
    linear_indices = [columns.index(item.name) for item in linear]
    matrix[:, linear_indices] = 0
    matrix[np.ix_([rows.index(item.location.name) for item in spanning], linear_indices)] = weights
    return matrix


def _is_linear(model: Model, item: Coefficient) -> bool:
    """A coefficient that is fixed at 0 is linear too, and has no effect."""
    location = item.location
    return not (
        item.distribution
        or model.mixing == "discrete"  # Its likelihood has several maxima.
        or not _get_terms(model, item.name)
        or location.kind != "coefficient"
        or item.name in model.nonlinear_names
        or (location.is_fixed and location.value)
    )


def _list_linear_coefficients(model: Model) -> list[Coefficient]:
    return [x for x in model.coefficients if _is_linear(model, x) and not x.location.is_fixed]


def _list_spanning_coefficients(model: Model) -> list[Coefficient]:
    """A linear term may also shift the mean of a normal coefficient."""
    return _list_linear_coefficients(model) + [
        item
        for item in model.coefficients
        if item.distribution == "normal"
        if not (item.location.is_fixed or item.name in model.nonlinear_names)
    ]


def _get_terms(model: Model, name: str | None) -> _Terms:
    items = enumerate(model.alternatives)
    return tuple((index, item.utility[name]) for index, item in items if name in item.utility)


def _describe_structure(model: Model) -> object:
    coefficients = tuple(
        (item, _get_terms(model, item.name))
        for item in model.coefficients
        if not _is_linear(model, item)
    )
    alternatives = tuple(replace(item, utility={}) for item in model.alternatives)
    remainder = replace(model, coefficients=(), alternatives=alternatives)
    return remainder, coefficients, _get_terms(model, None)


@functools.lru_cache(maxsize=1024)
def _expand_contrasts(terms: _Terms, alternative_count: int) -> dict[object, float]:
    """Return the weight of each monomial in each utility minus the first."""
    contrasts: dict[object, float] = {}
    for index, expression in terms:
        for monomial, weight in expand_expression(expression).items():
            for other in [index] if index else range(1, alternative_count):
                key = other, monomial
                contrasts[key] = contrasts.get(key, 0.0) + (weight if index else -weight)
    return contrasts


def _express_terms(
    union: Model, spanning: Sequence[Coefficient], member: Model, linear: Sequence[Coefficient]
) -> tuple[FloatArray, FloatArray]:
    """Return each of linear as a combination of spanning, and whether that is exact."""
    contrasts = [
        _expand_contrasts(_get_terms(model, item.name), len(model.alternatives))
        for model, items in ((union, spanning), (member, linear))
        for item in items
    ]
    rows = {key: index for index, key in enumerate(dict.fromkeys(itertools.chain(*contrasts)))}
    matrix = np.zeros((len(rows), len(contrasts)))
    for column, weights in zip(matrix.T, contrasts, strict=True):
        column[[rows[key] for key in weights]] = list(weights.values())
    # Monomials have any units, so a small weight of one is no rounding error.
    matrix /= np.abs(matrix).max(axis=1, keepdims=True, initial=1e-300)
    norms = np.linalg.norm(matrix, axis=0).clip(1e-300)
    basis, targets = np.hsplit(matrix / norms, [len(spanning)])
    solution = np.linalg.lstsq(basis, targets)[0]
    is_spanned = np.linalg.norm(basis @ solution - targets, axis=0) < _TOLERANCE
    solution *= (np.abs(solution) > _TOLERANCE) * norms[len(spanning) :]
    solution /= norms[: len(spanning), None]
    return np.where(np.abs(solution - 1) < _TOLERANCE, 1.0, solution), is_spanned


def _extend_union(union: Union, member: Model, labels: Mapping[str, Sequence[str]]) -> bool:
    """Add the terms that member needs, unless union would be too large or not identified."""
    text, model = union.model_text, union.model
    linear = _list_linear_coefficients(member)
    try:
        if len(union.member_indices) == 1:
            model = parse_model(text := _remove_linear_bounds(text, model))
        while True:
            is_spanned = _express_terms(model, _list_spanning_coefficients(model), member, linear)[
                1
            ]
            if is_spanned.all():
                break
            text = _add_coefficient(text, member, linear[int(is_spanned.argmin())])
            model = parse_model(text, limits_size=True)
    except ModelError:
        return False
    if len(model.parameters) > len(union.model.parameters) and (
        len(model.parameters) > union.max_size or _has_dependent_terms(model, labels)
    ):
        return False
    union.model_text, union.model = text, model
    return True


def _remove_linear_bounds(model_text: str, model: Model) -> str:
    """The members' bounds may differ, so each applies only to its member."""
    document = tomllib.loads(model_text.removeprefix("\ufeff"))
    for item, key in itertools.product(_list_linear_coefficients(model), ("lower", "upper")):
        document["parameters"][item.name].pop(key, None)
    return tomli_w.dumps(document, multiline_strings=True)


def _add_coefficient(model_text: str, member: Model, item: Coefficient) -> str:
    document, model = tomllib.loads(model_text), parse_model(model_text)
    used_keys = set(map(compute_name_key, (*document["parameters"], *model.column_names)))
    names = (f"{item.name[:58]}_{n}" if n > 1 else item.name for n in itertools.count(1))
    name = next(name for name in names if compute_name_key(name) not in used_keys)
    document["parameters"][name] = {"scale": item.location.scale} if item.location.scale else {}
    tables = list(document["alternatives"].values())
    for index, expression in _get_terms(member, item.name):
        tables[index]["utility"] = (
            f"{tables[index]['utility']}\n+ {name} * {_format_expression(expression)}"
        )
    return tomli_w.dumps(document, multiline_strings=True)


def _format_expression(expression: Expression) -> str:
    """Return a text that parses to expression, which has no coefficient."""
    match expression:
        case Number(value):
            return repr(value) if value >= 0 else f"({value!r})"
        case Column(name):
            return f"`{name}`"
        case LabelMatch(name, label):
            return f"(`{name}` == {label!r})"
        case Operation("multiply", (operand, Number(-1.0))):
            return f"(-{_format_expression(operand)})"
        case Operation("boxcox", (Operation("log", (argument,)), exponent)):
            return f"boxcox({_format_expression(argument)}, {_format_expression(exponent)})"
        case Operation(operator, operands) if operator in _SYMBOLS:
            return f"({f' {_SYMBOLS[operator]} '.join(map(_format_expression, operands))})"
    assert isinstance(expression, Operation), f"{expression=} has a coefficient"
    name = _FUNCTION_NAMES.get(expression.operator, expression.operator)
    return f"({name}({', '.join(map(_format_expression, expression.operands))}))"


@np.errstate(all="ignore")
def _has_dependent_terms(model: Model, labels: Mapping[str, Sequence[str]]) -> bool:
    """Find what monomials do not show, such as a column beside its own linear pieces.

    Synthetic trips may show a dependence that real ones lack. That only costs another union.
    """
    terms = [_get_terms(model, item.name) for item in _list_spanning_coefficients(model)]
    reader = ColumnReader(_draw_trips([x for pairs in terms for _, x in pairs], labels))
    values = np.zeros((_SYNTHETIC_TRIP_COUNT, len(model.alternatives), len(terms)))
    for column, pairs in enumerate(terms):
        for index, expression in pairs:
            values[:, index, column] = reader.evaluate_expression(expression)
    matrix = (values[:, 1:] - values[:, :1]).reshape(-1, len(terms))
    matrix = matrix[np.isfinite(matrix).all(axis=1)]
    matrix = matrix[:, matrix.any(axis=0)]
    for axis in (0, 1, 0):
        matrix /= np.linalg.norm(matrix, axis=axis, keepdims=True).clip(1e-300)
    return bool(matrix.size and np.linalg.matrix_rank(matrix, _TOLERANCE) < matrix.shape[1])


def _draw_trips(expressions: Iterable[Expression], labels: Mapping[str, Sequence[str]]) -> Diaries:
    """Return trips whose values are of all sizes, and on both sides of every number."""
    leaves = [leaf for expression in expressions for leaf in iterate_leaves(expression)]
    numbers = np.unique([1.0, *(abs(leaf.value) for leaf in leaves if isinstance(leaf, Number))])
    generator, size = np.random.default_rng(0), _SYNTHETIC_TRIP_COUNT
    columns: dict[str, FloatArray] = {}
    column_labels: dict[str, tuple[str, ...]] = {}
    for key in sorted({compute_name_key(x.name) for x in leaves if not isinstance(x, Number)}):
        matched = {x.label for x in leaves if isinstance(x, LabelMatch) and x.keys[0] == key}
        if names := tuple(labels.get(key, ()) or (matched and (*sorted(matched), "\0"))):
            columns[key], column_labels[key] = np.floor(len(names) * generator.random(size)), names
        else:
            factors = np.exp(generator.normal(size=size) * generator.choice([0, 1, 3], size))
            columns[key] = factors * generator.choice(numbers[numbers > 0], size)
            columns[key] *= generator.choice([1, 0, -1], size, p=[0.96, 0.03, 0.01])
    return Diaries(np.array([0, size]), columns, column_labels)
