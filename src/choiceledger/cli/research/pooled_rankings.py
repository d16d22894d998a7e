"""What `pooled` does for a catalog: one set of trips for all variants, and their ranking."""

import functools
import math
from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import numpy as np

from choiceledger.client.reporting.formatting import format_table
from choiceledger.client.reporting.search_tables import format_options
from choiceledger.importer.pooled_inputs import PooledInputs
from choiceledger.model.data.design import build_design
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import ModelError, parse_model
from choiceledger.tasks.search.catalog import Variant

_Document = dict[str, Any]
_CRITERIA = "log_likelihood_difference", "aic_difference", "bic_difference"


def validate_variant(variant: Variant) -> str:
    """Return the model file, or raise a ModelError that names the variant's choices."""
    try:
        parse_model(variant.model_text)
    except ModelError as error:
        raise ModelError(f"{variant.name} ({format_options(variant.options)}): {error}") from None
    return variant.model_text


def select_common_trips(inputs: PooledInputs) -> PooledInputs:
    """Leave out the trips that only some models can use, so that the likelihoods are comparable."""
    diaries = inputs.diaries
    flags = (build_design(model, diaries, np.float32).is_usable for model in inputs.models)
    counts = functools.reduce(np.add, flags, np.zeros(diaries.trip_count, np.int16))
    if (is_kept := counts % len(inputs.models) == 0).all():
        return inputs
    columns = {name: values[is_kept] for name, values in diaries.columns.items()}
    dropped_counts = {"unusable in another variant": int(np.count_nonzero(~is_kept))}
    return replace(
        inputs,
        diaries=Diaries(diaries.select_offsets(is_kept), columns, diaries.labels),
        dropped_counts=inputs.dropped_counts | dropped_counts,
    )


def rank_results(
    variants: Sequence[Variant], documents: Sequence[_Document], texts: Sequence[str]
) -> tuple[_Document, str]:
    """Return a document with the fields of a search's `models`, and its text.

    documents and texts describe each variant's fit. One that did not converge has no rank.
    """
    order = sorted(
        range(len(variants)),
        key=lambda x: (not documents[x]["converged"], -documents[x]["log_likelihood"]),
    )
    best, models = documents[order[0]], []
    rows = [["Model", "Options", "Rank", "Parameters", "Log-likelihood", "AIC", "BIC"]]
    for rank, index in enumerate(order, 1):
        variant, document = variants[index], documents[index]
        difference = document["log_likelihood"] - best["log_likelihood"]
        added_count = len(document["parameters"]) - len(best["parameters"])
        penalties = 2, math.log(document["resident_count"])
        values = difference, *(x * added_count - 2 * difference for x in penalties)
        ranking = {"rank": rank, **dict(zip(_CRITERIA, values, strict=True))}
        cells = [str(rank), str(len(document["parameters"])), *(f"{x:,.2f}" for x in values)]
        if not document["converged"]:
            ranking, cells = dict.fromkeys(ranking), ["NOT CONVERGED", cells[1], "-", "-", "-"]
        models.append({"name": variant.name, "options": variant.options, **ranking, **document})
        rows.append([variant.name, format_options(variant.options), *cells])
    sections = [
        format_table(rows, text_column_count=2),
        "Differences are from rank 1, on the same trips. The BIC counts residents.",
    ]
    if ranked := [x for x in zip(order, models, strict=True) if x[1]["rank"]]:
        index, model = min(ranked, key=lambda pair: pair[1]["bic_difference"])
        sections += [f"{model['name']} has the lowest BIC; --json gives every fit.", texts[index]]
    return {"models": models}, "\n\n".join(sections)
