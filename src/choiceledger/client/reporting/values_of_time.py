"""Finds a model's values of time, in the units that its job recorded, for its report."""

import itertools
import re
from collections import Counter
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from choiceledger.api.jobs import JobDetails
from choiceledger.base.names import compute_name_key
from choiceledger.client.derived.ratios import RatioError, UndeterminedError
from choiceledger.client.errors import JobError
from choiceledger.client.reporting.formatting import Row, Table, format_number
from choiceledger.client.results import FitResult
from choiceledger.dictionary.records import ColumnDefinition, Dictionary
from choiceledger.model.checks.identification import expand_expression
from choiceledger.model.expressions import Column, Reference, iterate_column_names
from choiceledger.model.specification import parse_model
from choiceledger.model.structure import Alternative, Model

# Title -> numerator and denominator.
Ratios = Mapping[str, tuple[str, str]]

_UNITS_PER_HOUR = {"s|secs?|seconds?": 3600, "mins?|minutes?": 60, "h|hrs?|hours?": 1}
_CURRENCY = re.compile(
    r"[$£€¥₹]|\b(dollars?|cents?|pounds?|pence|euros?|francs?|yen|yuan|rupees?|pesos?|kron[aeo]r?"
    r"|usd|gbp|eur|chf|cad|aud|nzd|jpy|cny|inr|sek|nok|dkk)\b",
    re.IGNORECASE,
)
_PRICE_NAME = re.compile("cost|fare|price|toll|fee|charge|park|fuel|ticket")
_HEADER = ("Ratio", "Formula", "Value", "95% lower", "95% upper")
_NOTE = "If a ratio varies between residents, the value and the interval are those of its median."
_EMPTY_NOTE = (
    "A value of time needs a time and a cost that enter a utility linearly, and whose units in "
    "the data dictionary were, for example, minutes and dollars when the job was submitted. A cost "
    "is a column with a mode, or with a name such as fare or toll. Add other ratios with --ratio."
)


class _Term(NamedTuple):
    """The coefficients in names * factor * column."""

    names: frozenset[str]
    factor: float
    column: ColumnDefinition


def _is_cost(column: ColumnDefinition) -> bool:
    """Money that belongs to no mode, such as an income, is a cost only if its name says so."""
    name = compute_name_key(column.name)
    is_price = bool(column.mode or _PRICE_NAME.search(name)) and "income" not in name
    return is_price and bool(_CURRENCY.search(column.unit))


def create_ratio_tables(jobs: Sequence[JobDetails], ratios: Ratios) -> list[list[Table]]:
    """Return the tables of each job. The first fit also gets ratios."""
    tables: list[list[Table]] = []
    for details in jobs:
        tables.append([])
        job = details.job
        if details.model and job.state == "finished" and (job.converged or job.partly_converged):
            fit, model = FitResult(details), parse_model(details.model)
            rows: list[Row] = []
            for title, texts in find_values_of_time(model, Dictionary((), details.columns)):
                try:
                    rows.append(_create_row(fit, title, texts))
                except RatioError as error:
                    text = "undetermined" if isinstance(error, UndeterminedError) else "unbounded"
                    rows.append((title, " / ".join(texts), text, "-", "-"))
            rows += [_create_row(fit, title, texts) for title, texts in ratios.items()]
            ratios = {}
            title, note = "Values of time and other ratios", _NOTE if rows else _EMPTY_NOTE
            tables[-1].append(Table(title, rows and [_HEADER, *rows], 2, [note]))
        elif details.model and ratios:
            raise JobError(f"the ratios are those of job {job.job_id}, which is no converged fit")
    if ratios:
        raise JobError("the report has no converged fit for the ratios")
    return tables


def find_values_of_time(model: Model, dictionary: Dictionary) -> list[tuple[str, tuple[str, str]]]:
    """Return the title and the two sides of each ratio of a time's and a cost's coefficients.

    The time of an alternative without a cost, such as walking, is divided by the others' costs.
    """
    groups = [_list_proportional_terms(item, dictionary) for item in model.alternatives]
    all_costs = [term for terms in groups for term in terms if _is_cost(term.column)]
    columns: dict[tuple[str, str, str], dict[str, None]] = {}
    for alternative, terms in zip(model.alternatives, groups, strict=True):
        names = (x for term in alternative.utility.values() for x in iterate_column_names(term))
        has_cost = any(map(_is_cost, filter(None, map(dictionary.find_column, names))))
        costs = [term for term in terms if _is_cost(term.column)] if has_cost else all_costs
        for time, cost, (pattern, count) in itertools.product(
            terms, costs, _UNITS_PER_HOUR.items()
        ):
            # In willingness-to-pay space, the cost's coefficient cancels.
            numerators, denominators = time.names - cost.names, cost.names - time.names
            is_ratio = len(numerators) == 1 and len(denominators) <= 1
            if is_ratio and re.fullmatch(pattern, compute_name_key(time.column.unit)):
                numerator = f"{count * time.factor / cost.factor:.8g} * {min(numerators)}"
                key = cost.column.unit, numerator, min(denominators, default="1")
                columns.setdefault(key, {})[time.column.name] = None
    classes = model.family.get_classes()
    discrete_names = {item.name for item in model.coefficients if item.class_locations}

    def select_class(text: str, class_name: str) -> str:
        return f"{text}.{class_name}" if text.split()[-1] in discrete_names else text

    return [
        (
            f"Value of {', '.join(names)}{key and ' in class '}{key}, in {unit} per hour",
            (select_class(numerator, key), select_class(denominator, key)),
        )
        for (unit, numerator, denominator), names in columns.items()
        for key in (classes.class_names if classes else [""])
    ]


def _list_proportional_terms(alternative: Alternative, dictionary: Dictionary) -> list[_Term]:
    """Return the terms whose column is in no other term of the utility."""
    terms, counts = [], Counter[str]()
    for coefficient, expression in alternative.utility.items():
        for monomial, factor in expand_expression(expression).items():
            counts.update(
                compute_name_key(x) for item, _ in monomial for x in iterate_column_names(item)
            )
            references = {x for x, power in monomial if isinstance(x, Reference) and power == 1}
            names = frozenset([coefficient] if coefficient else [x.name for x in references])
            match [item for item in monomial if item[0] not in references]:
                case [(Column(name), 1)] if names and (column := dictionary.find_column(name)):
                    terms.append(_Term(names, factor, column))
    return [
        term for term in terms if term.factor and counts[compute_name_key(term.column.name)] == 1
    ]


def _create_row(fit: FitResult, title: str, texts: tuple[str, str]) -> Row:
    ratio = fit.compute_ratio(*texts)
    numbers, error = (ratio.estimate, ratio.lower, ratio.upper), ratio.upper - ratio.estimate
    formula = " / ".join(text if text.isidentifier() else f"({text})" for text in texts)
    return (
        title,
        formula.removesuffix(" / (1)"),
        *(format_number(number, error) for number in numbers),
    )
