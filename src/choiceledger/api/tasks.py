"""The tasks that a job request can name."""

from typing import Annotated, Literal

import msgspec

Proposer = Literal["surrogate", "newton", "plain"]
_TableTexts = Annotated[tuple[str, ...], msgspec.Meta(max_length=100)]


class _TaskRequest(msgspec.Struct, frozen=True, tag_field="kind", forbid_unknown_fields=True):
    pass


class FitRequest(_TaskRequest, frozen=True, tag="fit"):
    """model is the text of a model file, and start_from is a finished fit."""

    model: str
    iterations: int | None = None
    proposer: Proposer = "surrogate"
    start_from: str | None = None


class SearchRequest(_TaskRequest, frozen=True, tag="search"):
    """files maps a name to the text of a model file or a catalog."""

    files: dict[Annotated[str, msgspec.Meta(min_length=1, max_length=200)], str]


class PredictionRequest(_TaskRequest, frozen=True, tag="predict", omit_defaults=True):
    """fit is a finished fit. weight, a column, replaces the weight of its model.

    changes maps a column to an expression for its new value, as does each of the named scenarios.
    by is as in `ValidationRequest`. surplus is the utility of paying one unit of money. revenue and
    distance give the amount on a trip by each of some modes, or by every mode.
    """

    fit: str
    changes: dict[str, str] = {}
    scenarios: dict[str, dict[str, str]] = {}
    weight: str | None = None
    by: _TableTexts = ()
    surplus: str | None = None
    revenue: dict[str, str] | str = {}
    distance: dict[str, str] | str = {}


class ElasticityRequest(_TaskRequest, frozen=True, tag="elasticities"):
    fit: str
    columns: tuple[str, ...]
    weight: str | None = None


class ComparisonRequest(_TaskRequest, frozen=True, tag="compare"):
    fits: tuple[str, str]


class ValidationRequest(_TaskRequest, frozen=True, tag="validate"):
    """Each item of by gives the segments of one table, such as "purpose, age(18, 65)"."""

    fit: str
    by: _TableTexts = ()
    weight: str | None = None


class CalibrationRequest(_TaskRequest, frozen=True, tag="calibrate"):
    """targets maps each mode to its share. Without any, the observed shares are the targets."""

    fit: str
    targets: dict[str, float] = {}
    weight: str | None = None


class ScreeningRequest(_TaskRequest, frozen=True, tag="screen"):
    """terms maps each candidate coefficient to the expression that it multiplies, by mode."""

    fit: str
    terms: dict[str, dict[str, str]]


class TabulationRequest(_TaskRequest, frozen=True, tag="tabulate"):
    """Each of tables is a description such as "share choice by purpose"."""

    tables: _TableTexts
    filter: str | None = None
    weight: str | None = None


TaskRequest = (
    FitRequest
    | SearchRequest
    | PredictionRequest
    | ElasticityRequest
    | ComparisonRequest
    | ValidationRequest
    | CalibrationRequest
    | ScreeningRequest
    | TabulationRequest
)
