"""Compares `pooled` with Biogeme's published cross-nested logit and discrete mixture.

    python -m benchmarks.accuracy.swissmetro_families swissmetro.dat

Those examples treat each choice as one person's, so each is a resident here too.
"""

from pathlib import Path

import click
import numpy as np
import pandas as pd

from choiceledger.estimation.pooled import fit_pooled
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model

LOGIT_PATH = Path(__file__).parents[2] / "examples/swissmetro/model.toml"
_CROSS_NESTS = """
[nests.existing]
parameter = "theta_existing"
alternatives = ["train", "car"]
allocations = { train = "alpha" }
[nests.public]
parameter = "theta_public"
alternatives = ["train", "swissmetro"]
"""
# Each case has the parameters that replace b_time, more tables, and the published results.
CASES = {
    "cross-nested": (
        "b_time = {}\ntheta_existing = {}\ntheta_public = {}\nalpha = {}",
        _CROSS_NESTS,
        {"asc_train": 0.0983, "b_time": -0.777, "b_cost": -0.819, "asc_car": -0.240, "alpha": 0.495}
        | {"theta_existing": 1 / 2.51, "theta_public": 1 / 4.11, "log_likelihood": -5214.049},
    ),
    "discrete mixture": (
        'b_time = { distribution = "discrete", classes.first.fixed = 0 }\nc = {}',
        '[classes.first]\n[classes.second]\nmembership = "c"',
        {"asc_train": -0.39759, "b_time.second": -2.79793, "b_cost": -1.26406, "asc_car": 0.12461}
        | {"share of first": 0.25079, "log_likelihood": -5208.498},
    ),
}


@click.command(help=__doc__)
@click.argument("path", type=click.Path(exists=True, dir_okay=False))
def main(path):
    trips = pd.read_csv(path, sep="\t").query("PURPOSE in (1, 3) and CHOICE != 0")
    diaries = Diaries(np.arange(len(trips) + 1), {x: trips[x].to_numpy(float) for x in trips})
    for name, (parameters, tables, published) in CASES.items():
        text = LOGIT_PATH.read_text().replace("b_time = {}", parameters) + tables
        result = fit_pooled(parse_model(text), diaries)
        values = dict(zip(result.parameter_names, result.estimates, strict=True))
        values |= {f"share of {key}": share for key, (share, _) in result.class_shares.items()}
        values["log_likelihood"] = result.log_likelihood
        click.echo(f"{name}: converged={result.converged}")
        for key, expected in published.items():
            click.echo(f"  {key}: {values[key]:.5f}, published {expected:.5f}")


if __name__ == "__main__":
    main()
