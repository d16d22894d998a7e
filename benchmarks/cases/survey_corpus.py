"""Specifications on public surveys. DATA_DIRECTORY holds their files, outside the repository."""

import json
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from pathlib import Path

import pandas as pd

DATA_DIRECTORY = Path(__file__).resolve().parents[3] / "shared" / "data"

Utilities = dict[str, dict[str, str]]


@dataclass(frozen=True)
class Survey:
    """One specification on one survey.

    trips has `resident_id`, `choice` (the alternative's index) and optional `available_*` columns.
    utilities maps alternative to coefficient to data expression.
    optimum holds (estimate, clustered standard error) where computing it takes minutes.
    """

    trips: pd.DataFrame
    utilities: Utilities
    distributions: dict[str, str] = field(default_factory=dict)
    optimum: dict[str, tuple[float, float]] | None = None

    def add_terms(self, **terms: dict[str, str]) -> "Survey":
        return replace(
            self,
            utilities={mode: own | terms.get(mode, {}) for mode, own in self.utilities.items()},
        )

    def set_distributions(self, **distributions: str) -> "Survey":
        return replace(self, distributions=distributions)

    def get_coefficient_names(self) -> list[str]:
        return list(dict.fromkeys(name for terms in self.utilities.values() for name in terms))

    def format_model(self) -> str:
        lines = ['choice = "choice"', "[parameters]"]
        for name in self.get_coefficient_names():
            setting = (
                f'distribution = "{self.distributions[name]}"' if name in self.distributions else ""
            )
            lines.append(f"{name} = {{{setting}}}")
        for code, (mode, terms) in enumerate(self.utilities.items()):
            utility = " + ".join(f"{name} * ({expression})" for name, expression in terms.items())
            lines += [f"[alternatives.{mode}]", f"code = {code}", f'utility = "{utility}"']
            if f"available_{mode}" in self.trips:
                lines.append(f'available = "available_{mode}"')
        return "\n".join(lines) + "\n"


def pivot_rows(
    rows: pd.DataFrame, modes: list[str], attributes: list[str], covariates: list[str]
) -> pd.DataFrame:
    """Pivot rows of `trip`, `mode` and `chosen` to trips. An absent mode is unavailable."""
    trips = (
        rows.assign(available=1)
        .pivot(index="trip", columns="mode", values=[*attributes, "available"])
        .fillna(0)
    )
    trips.columns = [f"{attribute}_{mode}" for attribute, mode in trips.columns]
    chosen = rows[rows.chosen == 1].set_index("trip")
    return trips.join(chosen[covariates]).assign(choice=chosen["mode"].map(modes.index))


def load_swissmetro() -> Survey:
    trips = pd.read_csv(DATA_DIRECTORY / "swissmetro.dat", sep="\t").query(
        "PURPOSE in (1, 3) and CHOICE != 0"
    )
    trips = trips.rename(
        columns={
            "ID": "resident_id",
            "CHOICE": "choice",
            "TRAIN_AV": "available_train",
            "SM_AV": "available_sm",
            "CAR_AV": "available_car",
        }
    )
    return Survey(
        trips.assign(choice=trips.choice - 1),
        {
            "train": {
                "asc_train": "1",
                "b_time": "TRAIN_TT / 100",
                "b_cost": "TRAIN_CO * (GA == 0) / 100",
            },
            "sm": {"b_time": "SM_TT / 100", "b_cost": "SM_CO * (GA == 0) / 100"},
            "car": {"asc_car": "1", "b_time": "CAR_TT / 100", "b_cost": "CAR_CO / 100"},
        },
    )


def load_electricity() -> Survey:
    rows = pd.read_csv(DATA_DIRECTORY / "electricity_long.csv")
    rows = rows.assign(
        trip=rows.chid, mode="s" + rows.alt.astype(str), chosen=rows.choice, resident_id=rows.id
    )
    modes, attributes = ["s1", "s2", "s3", "s4"], ["pf", "cl", "loc", "wk", "tod", "seas"]
    return Survey(
        pivot_rows(rows, modes, attributes, ["resident_id"]),
        {mode: {f"b_{name}": f"{name}_{mode}" for name in attributes} for mode in modes},
    )


def load_optima() -> Survey:
    trips = pd.read_csv(DATA_DIRECTORY / "optima.dat", sep="\t").query(
        "Choice != -1 and not (Choice == 1 and CarAvail == 3)"
    )
    utilities = {
        mode: {
            "b_time_fulltime": f"(OccupStat == 1) * {time} / 200",
            "b_time_other": f"(OccupStat != 1) * {time} / 200",
            "b_cost": f"{cost} / 10",
        }
        for mode, time, cost in [
            ("pt", "TimePT", "MarginalCostPT"),
            ("car", "TimeCar", "CostCarCHF"),
        ]
    }
    utilities["car"]["asc_car"] = "1"
    utilities["slow"] = {"asc_slow": "1"} | {
        f"b_dist_{gender}": f"(Gender == {code}) * distance_km / 5"
        for gender, code in [("male", 1), ("female", 2), ("unreported", -1)]
    }
    return Survey(trips.rename(columns={"ID": "resident_id", "Choice": "choice"}), utilities)


def load_canada() -> Survey:
    rows = pd.read_csv(DATA_DIRECTORY / "mode_canada.csv")
    rows = rows.assign(trip=rows.case, mode=rows.alt, chosen=rows.choice, resident_id=rows.case)
    modes, attributes = ["car", "train", "air", "bus"], ["cost", "freq", "ivt", "ovt"]
    survey = Survey(
        pivot_rows(rows, modes, attributes, ["resident_id", "income", "dist"]),
        {mode: {f"b_{name}": f"{name}_{mode}" for name in attributes} for mode in modes},
    )
    return survey.add_terms(**{mode: {f"asc_{mode}": "1"} for mode in modes[1:]})


def load_mtc(is_full: bool) -> Survey:
    modes = ["drive_alone", "sr2", "sr3", "transit", "bike", "walk"]
    rows = pd.read_csv(DATA_DIRECTORY / "mtc_work.csv.gz")
    rows = rows.assign(
        trip=rows.casenum,
        mode=[modes[number - 1] for number in rows.altnum],
        chosen=rows.chose,
        resident_id=rows.casenum,
    )
    trips = pivot_rows(
        rows,
        modes,
        ["ovtt", "tottime", "totcost"],
        ["resident_id", "dist", "hhinc", "vehbywrk", "wkccbd", "wknccbd", "wkempden"],
    )
    if not is_full:
        survey = Survey(
            trips,
            {mode: {"b_time": f"tottime_{mode}", "b_cost": f"totcost_{mode}"} for mode in modes},
        )
        return survey.add_terms(
            **{mode: {f"asc_{mode}": "1", f"b_hhinc_{mode}": "hhinc"} for mode in modes[1:]}
        )
    return (
        Survey(trips, {mode: {"b_cost_by_income": f"totcost_{mode} / hhinc"} for mode in modes})
        .add_terms(
            **{
                mode: {
                    "b_motorized_time": f"tottime_{mode}",
                    "b_ovtt_by_dist": f"ovtt_{mode} / dist",
                }
                for mode in modes[:4]
            }
        )
        .add_terms(**{mode: {"b_nonmotorized_time": f"tottime_{mode}"} for mode in modes[4:]})
        .add_terms(**{mode: {f"b_hhinc_{mode}": "hhinc"} for mode in modes[3:]})
        .add_terms(
            **{
                mode: {
                    f"asc_{mode}": "1",
                    f"b_vehbywrk_{mode.rstrip('23')}": "vehbywrk",
                    f"b_cbd_{mode}": "wkccbd + wknccbd",
                    f"b_wkempden_{mode}": "wkempden",
                }
                for mode in modes[1:]
            }
        )
    )


def load_swissmetro_rich() -> Survey:
    survey = load_swissmetro()
    utilities = {
        mode: {
            name.replace("b_time", f"b_time_{mode}"): expression
            for name, expression in terms.items()
        }
        for mode, terms in survey.utilities.items()
    }
    return replace(survey, utilities=utilities).add_terms(
        train={
            "b_headway": "TRAIN_HE",
            "b_pass_train": "GA",
            "b_senior_train": "AGE == 5",
            "b_male_train": "MALE",
        },
        sm={"b_headway": "SM_HE", "b_seats": "SM_SEATS", "b_first_sm": "FIRST"},
        car={
            "b_luggage_car": "LUGGAGE > 0",
            "b_male_car": "MALE",
            "b_business_car": "PURPOSE == 3",
        },
    )


def load_optima_rich() -> Survey:
    return replace(
        load_optima(),
        utilities={
            "pt": {
                "b_time_pt": "TimePT / 60",
                "b_wait": "WaitingTimePT / 60",
                "b_walk": "WalkingTimePT / 60",
                "b_transfers": "NbTransf",
                "b_cost": "MarginalCostPT",
                "b_pass": "GenAbST == 1",
                "b_urban": "UrbRur == 2",
            },
            "car": {
                "asc_car": "1",
                "b_time_car": "TimeCar / 60",
                "b_cost": "CostCarCHF",
                "b_cars": "max(NbCar, 0)",
                "b_french": "LangCode == 1",
                "b_work": "TripPurpose == 1",
            },
            "slow": {"asc_slow": "1", "b_dist": "distance_km", "b_bicycles": "max(NbBicy, 0)"},
        },
    )


def load_canada_rich() -> Survey:
    survey = load_canada()
    utilities = {
        mode: {
            name.replace("b_ivt", f"b_ivt_{mode}"): expression for name, expression in terms.items()
        }
        for mode, terms in survey.utilities.items()
        if mode != "bus"
    }
    return Survey(survey.trips.query("choice != 3"), utilities).add_terms(
        **{
            mode: {f"b_income_{mode}": "income", f"b_log_metres_{mode}": "log(1000 * dist)"}
            for mode in ("train", "air")
        }
    )


def load_london(model_name: str, **distributions: str) -> Survey:
    directory = DATA_DIRECTORY / "london"
    trips = pd.read_csv(directory / "trips.csv.gz")
    return Survey(
        trips.rename(columns={"household_id": "resident_id", "travel_mode": "choice"}),
        {
            "walk": {"b_time_walk": "dur_walking"},
            "cycle": {"b_asc_cycle": "1", "b_time_cycle": "dur_cycling"},
            "transit": {
                "b_asc_pt": "1",
                **{f"b_time_pt_{part}": f"dur_pt_{part}" for part in ("access", "rail", "bus")},
                "b_time_pt_interchange": "dur_pt_int_waiting + dur_pt_int_walking",
                "b_cost": "cost_transit",
            },
            "drive": {
                "b_asc_drive": "1",
                "b_time_drive": "dur_driving",
                "b_cost": "cost_driving_fuel",
                "b_charge": "congestion_charge",
                "b_traffic": "driving_traffic_percent",
                "b_licence": "driving_license",
                "b_cars": "car_ownership",
            },
        },
        distributions,
        json.loads((directory / "optima.json").read_text())[model_name],
    )


SURVEYS: dict[str, Callable[[], Survey]] = {
    "swissmetro": load_swissmetro,
    "swissmetro_piecewise": lambda: load_swissmetro().add_terms(
        **{
            mode: {"b_time_over_3h": f"max({mode.upper()}_TT - 180, 0) / 100"}
            for mode in ("train", "sm", "car")
        }
    ),
    "swissmetro_quadratic": lambda: load_swissmetro().add_terms(
        **{
            mode: {f"b_age_{mode}": "AGE", f"b_age_squared_{mode}": "AGE ** 2"}
            for mode in ("train", "car")
        }
    ),
    "swissmetro_uncentred": lambda: load_swissmetro().add_terms(
        **{mode: {f"b_log_seconds_{mode}": "log(60 * SM_TT)"} for mode in ("train", "car")}
    ),
    "swissmetro_normal": lambda: load_swissmetro().set_distributions(b_time="normal"),
    "swissmetro_lognormal": lambda: replace(
        load_swissmetro().set_distributions(b_cost="negative_lognormal", asc_car="normal"),
        # Log-likelihood -4416.34, on grids of 201 to 1,801 points out to 9 standard deviations.
        optimum={
            "asc_train": (-0.151, 0.176),
            "b_time": (-2.754, 0.293),
            "b_cost.mu": (0.167, 0.198),
            "asc_car.mean": (-0.326, 0.219),
            "b_cost.sigma": (1.677, 0.167),
            "asc_car.sd": (2.634, 0.290),
        },
    ),
    "swissmetro_rich": load_swissmetro_rich,
    "electricity": load_electricity,
    "optima": load_optima,
    "optima_rich": load_optima_rich,
    "canada": load_canada,
    "canada_rich": load_canada_rich,
    "mtc_small": lambda: load_mtc(is_full=False),
    "mtc": lambda: load_mtc(is_full=True),
    "london_logit": lambda: load_london("logit"),
    "london_normal": lambda: load_london("normal", b_asc_pt="normal", b_asc_drive="normal"),
    "london_lognormal": lambda: load_london(
        "lognormal", b_asc_pt="normal", b_asc_drive="normal", b_cost="negative_lognormal"
    ),
}
