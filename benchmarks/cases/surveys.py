"""Two public surveys with reference estimates. Their files are not part of the repository."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

from benchmarks.cases.survey_corpus import DATA_DIRECTORY
from choiceledger.model.data.diaries import Diaries

_ELECTRICITY_ATTRIBUTES = ("pf", "cl", "loc", "wk", "tod", "seas")
_SWISSMETRO_ALTERNATIVES = """
[alternatives.train]
code = 1
available = "TRAIN_AV"
utility = "asc_train + b_time * TRAIN_TT / 100 + b_cost * TRAIN_CO * (GA == 0) / 100"
[alternatives.swissmetro]
code = 2
available = "SM_AV"
utility = "b_time * SM_TT / 100 + b_cost * SM_CO * (GA == 0) / 100"
[alternatives.car]
code = 3
available = "CAR_AV"
utility = "asc_car + b_time * CAR_TT / 100 + b_cost * CAR_CO / 100"
"""


@dataclass(frozen=True)
class SurveyModel:
    """A reference fit. `parameters` maps names to (estimate, Hessian s.e., clustered s.e.)."""

    survey: str
    log_likelihood: float
    parameters: dict[str, tuple[float, float, float]]

    @property
    def text(self) -> str:
        lines = [
            f'{name.removesuffix(".mean")} = {{ distribution = "normal" }}'
            if name.endswith(".mean")
            else f"{name} = {{}}"
            for name in self.parameters
            if not name.endswith(".sd")
        ]
        parameters = 'choice = "choice"\n[parameters]\n' + "\n".join(lines)
        if self.survey == "swissmetro":
            return (
                'filter = "PURPOSE == 1 or PURPOSE == 3"\n' + parameters + _SWISSMETRO_ALTERNATIVES
            )
        return parameters + "".join(
            f'\n[alternatives.{index}]\nutility = "'
            + " + ".join(f"{name} * {name}_{index}" for name in _ELECTRICITY_ATTRIBUTES)
            + '"'
            for index in range(1, 5)
        )

    def read_table(self, directory: Path) -> pd.DataFrame:
        """Return one row per choice, with its owner in resident_id."""
        if self.survey == "swissmetro":
            table = pd.read_csv(directory / "swissmetro.dat", sep="\t")
            return table.rename(columns={"ID": "resident_id"})
        long_table = pd.read_csv(directory / "electricity_long.csv")
        table = long_table.pivot(index="chid", columns="alt", values=[*_ELECTRICITY_ATTRIBUTES])
        table.columns = [f"{name}_{index}" for name, index in table.columns]
        chosen = long_table[long_table["choice"] == 1].set_index("chid")
        return table.assign(choice=chosen["alt"], resident_id=chosen["id"])

    def read_diaries(self, directory: Path = DATA_DIRECTORY) -> Diaries:
        if not directory.is_dir():
            pytest.skip(f"the surveys are not in {directory}")
        table = self.read_table(directory)
        owners = table.pop("resident_id")
        assert owners.is_monotonic_increasing
        trip_counts = np.unique(owners, return_counts=True)[1]
        columns = {name: table[name].to_numpy(np.float64) for name in table}
        return Diaries(np.cumulative_sum(trip_counts, include_initial=True), columns)


SURVEY_MODELS = {
    "S1": SurveyModel(
        "swissmetro",
        -5331.252,
        {
            "asc_train": (-0.70119, 0.05487, 0.1835),
            "b_time": (-1.2779, 0.05688, 0.2377),
            "b_cost": (-1.0838, 0.05183, 0.1612),
            "asc_car": (-0.15463, 0.04324, 0.1289),
        },
    ),
    "S2": SurveyModel(
        "swissmetro",
        -4359.41,
        {
            "asc_train": (-0.57495, 0.08182, 0.1454),
            "b_time.mean": (-3.221, 0.1879, 0.2222),
            "b_time.sd": (3.6514, 0.1735, 0.2427),
            "b_cost": (-1.6597, 0.07813, 0.2942),
            "asc_car": (0.28183, 0.05667, 0.1075),
        },
    ),
    "S3": SurveyModel(
        "swissmetro",
        -3576,
        {
            "asc_train.mean": (-0.43766, 0.2399, 0.2863),
            "asc_train.sd": (2.6567, 0.2532, 0.2977),
            "b_time.mean": (-6.0594, 0.3148, 0.3859),
            "b_time.sd": (3.5958, 0.2025, 0.2366),
            "b_cost": (-3.5311, 0.1984, 0.3428),
            "asc_car.mean": (0.34212, 0.2104, 0.2331),
            "asc_car.sd": (4.1261, 0.2562, 0.3561),
        },
    ),
    "E1": SurveyModel(
        "electricity",
        -4958.649,
        {
            "pf": (-0.62523, 0.02322, 0.03344),
            "cl": (-0.1083, 0.008244, 0.014),
            "loc": (1.4422, 0.05056, 0.07876),
            "wk": (0.9955, 0.04478, 0.06378),
            "tod": (-5.4628, 0.1837, 0.2778),
            "seas": (-5.84, 0.1867, 0.2723),
        },
    ),
    "E2": SurveyModel(
        "electricity",
        -3880.136,
        {
            "pf.mean": (-1.0112, 0.03914, 0.0566),
            "pf.sd": (0.22456, 0.01974, 0.02176),
            "cl.mean": (-0.22838, 0.0263, 0.02749),
            "cl.sd": (0.41294, 0.02557, 0.0282),
            "loc.mean": (2.3287, 0.1337, 0.1426),
            "loc.sd": (1.8745, 0.1309, 0.1401),
            "wk.mean": (1.6819, 0.09859, 0.1079),
            "wk.sd": (1.2315, 0.09796, 0.107),
            "tod.mean": (-9.7061, 0.3493, 0.5098),
            "tod.sd": (2.4893, 0.2123, 0.2437),
            "seas.mean": (-9.8776, 0.3369, 0.5012),
            "seas.sd": (1.5959, 0.1881, 0.1687),
        },
    ),
}

# The references of S3 and E2 contain simulation error. These are from accuracy/survey_optima.py.
SURVEY_OPTIMA = {
    **SURVEY_MODELS,
    "S3": SurveyModel(
        "swissmetro",
        -3571.724,
        {
            "asc_train.mean": (-0.4844, 0.2215, 0.2391),
            "asc_train.sd": (2.5983, 0.2395, 0.2560),
            "b_time.mean": (-6.0966, 0.3114, 0.3576),
            "b_time.sd": (3.7910, 0.2887, 0.3031),
            "b_cost": (-3.8413, 0.2179, 0.3233),
            "asc_car.mean": (0.4142, 0.2063, 0.2262),
            "asc_car.sd": (3.9497, 0.2386, 0.2912),
        },
    ),
    "E2": SurveyModel(
        "electricity",
        -3878.857,
        {
            "pf.mean": (-1.0115, 0.0393, 0.0567),
            "pf.sd": (0.2231, 0.0200, 0.0218),
            "cl.mean": (-0.2331, 0.0262, 0.0270),
            "cl.sd": (0.4105, 0.0253, 0.0274),
            "loc.mean": (2.3554, 0.1355, 0.1447),
            "loc.sd": (1.8893, 0.1307, 0.1385),
            "wk.mean": (1.6784, 0.0986, 0.1068),
            "wk.sd": (1.2505, 0.0971, 0.1050),
            "tod.mean": (-9.7312, 0.3500, 0.5117),
            "tod.sd": (2.5039, 0.2031, 0.2161),
            "seas.mean": (-9.8912, 0.3382, 0.5043),
            "seas.sd": (1.6100, 0.1932, 0.1736),
        },
    ),
}
