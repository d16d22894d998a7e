"""Finds a model's values of time, in the units of the data dictionary, for its report."""

import itertools
import re
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from choiceledger.api.jobs import JobDetails
from choiceledger.client.errors import JobError
from choiceledger.client.ratios import RatioError
from choiceledger.client.reporting.formatting import Row, Table, format_number
from choiceledger.client.results import FitResult
from choiceledger.dictionary.records import Dictionary
from choiceledger.model.columns import ColumnReader
from choiceledger.model.diaries import Diaries
from choiceledger.model.expressions import iterate_column_names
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
_HEADER = ("Ratio", "Formula", "Value", "95% lower", "95% upper")
_NOTE = "If a ratio varies between residents, the value and the interval are those of its median."


def create_ratio_tables(
    jobs: Sequence[JobDetails], dictionary: Dictionary | None, ratios: Ratios
) -> list[list[Table]]:
    """Return the tables of each job. The first converged fit also gets ratios."""
    tables = []
    for details in jobs:
        rows: list[Row] = []
        if details.model and details.job.state == "finished" and details.job.converged:
            fit, model = FitResult(details), parse_model(details.model)
            for title, texts in find_values_of_time(model, dictionary) if dictionary else ():
                try:
                    rows.append(_create_row(fit, title, texts))
                except RatioError:
                    rows.append((title, " / ".join(texts), "unbounded", "-", "-"))
            rows += [_create_row(fit, title, texts) for title, texts in ratios.items()]
            ratios = {}
        title = "Values of time and other ratios"
        tables.append([Table(title, [_HEADER, *rows], 2, [_NOTE])] if rows else [])
    if ratios:
        raise JobError("the report has no converged fit for the ratios")
    return tables


def find_values_of_time(model: Model, dictionary: Dictionary) -> list[tuple[str, tuple[str, str]]]:
    """Return the title and the two sides of each ratio of a time's and a cost's coefficients."""
    columns: dict[tuple[str, str, str], dict[str, None]] = {}
    for alternative in model.alternatives:
        terms = [
            (coefficient, factor, column)
            for coefficient, factor, name in _iterate_proportional_terms(alternative)
            if (column := dictionary.find_column(name))
        ]
        for time_term, cost_term in itertools.permutations(terms, 2):
            (time_name, time_factor, time), (cost_name, cost_factor, cost) = time_term, cost_term
            for pattern, count in _UNITS_PER_HOUR.items():
                is_cost = _CURRENCY.search(cost.unit) and "income" not in cost.name.casefold()
                if is_cost and re.fullmatch(pattern, time.unit.casefold()):
                    numerator = f"{count * time_factor / cost_factor:.8g} * {time_name}"
                    columns.setdefault((cost.unit, numerator, cost_name), {})[time.name] = None
    return [
        (f"Value of {', '.join(names)}, in {unit} per hour", (numerator, denominator))
        for (unit, numerator, denominator), names in columns.items()
    ]


def _iterate_proportional_terms(alternative: Alternative) -> Iterator[tuple[str, float, str]]:
    """Yield each coefficient * factor * column whose column is in no other term of the utility."""
    names = {
        key: set(map(str.casefold, iterate_column_names(expression)))
        for key, expression in alternative.utility.items()
    }
    counts, points = Counter(itertools.chain(*names.values())), np.geomspace(1e-3, 1e6, 10)
    for coefficient, columns in names.items():
        if coefficient and [counts[name] for name in columns] == [1]:
            [name] = columns
            reader = ColumnReader(Diaries(np.array([0, len(points)]), {name: points}))
            factors = reader.evaluate_expression(alternative.utility[coefficient]) / points
            if factors[0] and np.allclose(factors, factors[0], atol=0):
                yield coefficient, float(factors[0]), name


def _create_row(fit: FitResult, title: str, texts: tuple[str, str]) -> Row:
    ratio = fit.compute_ratio(*texts)
    numbers, error = (ratio.estimate, ratio.lower, ratio.upper), ratio.upper - ratio.estimate
    formula = " / ".join(text if text.isidentifier() else f"({text})" for text in texts)
    return title, formula, *(format_number(number, error) for number in numbers)
