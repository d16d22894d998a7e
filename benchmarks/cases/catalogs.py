"""Catalogs of logits, with a clustered fit of each variant that shares no code with the product."""

from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np
import pandas as pd

from benchmarks.cases.survey_corpus import SURVEYS, Survey, Utilities
from benchmarks.cases.survey_quadrature import Likelihood
from choiceledger.model.data.diaries import Diaries


@dataclass(frozen=True)
class Catalog:
    """options maps a name to its choices. Each is the coefficients to drop and the terms to add.

    Each of random_names is an option too, whose coefficient is fixed or normal.
    """

    survey: Survey
    options: dict[str, dict[str, tuple[tuple[str, ...], Utilities]]]
    random_names: tuple[str, ...] = ()

    def format_text(self) -> str:
        lines = [self.survey.format_model()]
        for name, choices in self.options.items():
            for label, (dropped, added) in choices.items():
                lines += [f"[options.{name}.{label}]", f"drop = {list(dropped)}"]
                names = dict.fromkeys(x for terms in added.values() for x in terms)
                lines += [f"parameters.{x} = {{}}" for x in names]
                for mode, terms in added.items():
                    text = " + ".join(f"{x} * ({expression})" for x, expression in terms.items())
                    lines.append(f'add.{mode} = "{text}"')
        for name in self.random_names:
            lines += [f"[options.{name}]", "fixed = {}"]
            lines.append(f'normal.parameters.{name} = {{ distribution = "normal" }}')
        return "\n".join(lines) + "\n"

    def select_variant(self, selection: dict[str, str]) -> Survey:
        survey, dropped_names = self.survey, set()
        for name, choices in self.options.items():
            dropped, added = choices[selection[name]]
            survey, dropped_names = survey.add_terms(**added), dropped_names | set(dropped)
        utilities = {
            mode: {name: text for name, text in terms.items() if name not in dropped_names}
            for mode, terms in survey.utilities.items()
        }
        normals = {name: "normal" for name in self.random_names if selection[name] == "normal"}
        return replace(survey, utilities=utilities, distributions=survey.distributions | normals)


def convert_to_diaries(trips: pd.DataFrame) -> Diaries:
    trips = trips.sort_values("resident_id", kind="stable").select_dtypes(["number", "bool"])
    counts = np.unique(trips.resident_id, return_counts=True)[1]
    columns = {name: trips[name].to_numpy(np.float64) for name in trips.columns}
    return Diaries(np.cumulative_sum(counts, include_initial=True), columns)


@dataclass(frozen=True)
class LogitFit:
    """resident_log_likelihoods is ordered by resident_id."""

    estimates: dict[str, float]
    standard_errors: dict[str, float]
    resident_log_likelihoods: np.ndarray
    likelihood: Likelihood


def fit_logit(survey: Survey) -> LogitFit:
    likelihood = Likelihood(replace(survey, optimum=None))
    errors = likelihood.unit_errors / np.sqrt(likelihood.respondent_count)
    return LogitFit(
        dict(zip(likelihood.names, likelihood.optimum, strict=True)),
        dict(zip(likelihood.names, errors, strict=True)),
        likelihood.compute_derivatives(likelihood.optimum)[0],
        likelihood,
    )


def _make_optional(*names: str) -> dict:
    return {name: {"kept": ((), {}), "dropped": ((name,), {})} for name in names}


def _create_addition(**terms: dict[str, str]) -> dict:
    return {"absent": ((), {}), "present": ((), terms)}


def _load_london_drops() -> Catalog:
    """Each of the five terms has a t-ratio of 5 to 28."""
    names = "b_time_pt_interchange", "b_charge", "b_traffic", "b_licence", "b_cars"
    return Catalog(SURVEYS["london_logit"](), _make_optional(*names))


def _load_london_mixed_options() -> Catalog:
    """Drops a term, adds two, transforms the cost, and gives rail and bus one coefficient."""
    log_cost = {
        "transit": {"b_log_cost": "log(1 + cost_transit)"},
        "drive": {"b_log_cost": "log(1 + cost_driving_fuel)"},
    }
    merged = {"transit": {"b_time_pt": "dur_pt_rail + dur_pt_bus"}}
    options = _make_optional("b_traffic") | {
        "female": _create_addition(cycle={"b_female_cycle": "female"}),
        "school": _create_addition(drive={"b_school_drive": "purpose_HBE"}),
        "cost": {"linear": ((), {}), "log": (("b_cost",), log_cost)},
        "time": {"split": ((), {}), "merged": (("b_time_pt_rail", "b_time_pt_bus"), merged)},
    }
    return Catalog(SURVEYS["london_logit"](), options)


def _load_london_additions() -> Catalog:
    """Eight further terms, of which seven are significant."""
    terms = [
        *[("cycle", "female"), ("drive", "female"), ("drive", "age < 18"), ("transit", "age > 64")],
        *[("transit", "purpose_HBW"), ("cycle", "purpose_HBW"), ("drive", "purpose_HBE")],
        ("drive", "day_of_week > 5"),
    ]
    options = {
        f"term{index}": _create_addition(**{mode: {f"b_term{index}": text}})
        for index, (mode, text) in enumerate(terms)
    }
    return Catalog(SURVEYS["london_logit"](), options)


CATALOGS: dict[str, Callable[[], Catalog]] = {
    "london_drops": _load_london_drops,
    "london_options": _load_london_mixed_options,
    "london_additions": _load_london_additions,
    "electricity": lambda: Catalog(
        SURVEYS["electricity"](), _make_optional("b_cl", "b_loc", "b_wk")
    ),
    "swissmetro_mixed": lambda: Catalog(
        SURVEYS["swissmetro"](),
        {
            "pass": _create_addition(train={"b_pass": "GA"}),
            "male": _create_addition(train={"b_male": "MALE"}),
            "headway": _create_addition(train={"b_headway": "TRAIN_HE"}, sm={"b_headway": "SM_HE"}),
        },
        ("b_time",),
    ),
    "canada": lambda: Catalog(
        SURVEYS["canada_rich"](),
        _make_optional("b_freq", "b_ovt", "b_income_train", "b_income_air"),
    ),
    "swissmetro": lambda: Catalog(
        SURVEYS["swissmetro_rich"](),
        _make_optional("b_headway", "b_pass_train", "b_senior_train", "b_male_train"),
    ),
}
