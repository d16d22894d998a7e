"""Compare models derived by `job restrict` with refits, on the public surveys, without noise.

python -m benchmarks.accuracy.restricted_models

Each parameter of each multinomial specification is dropped in turn. An error is the largest
distance of an estimate from the refit's, in the refit's standard errors. With --seed, each survey
is a random half of its residents.
"""

import click
import numpy as np
import pandas as pd

from benchmarks.cases.survey_corpus import SURVEYS
from choiceledger.client.derived.restrictions import restrict_estimate
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model

T_RATIO_EDGES = [0, 1, 1.96, 2.58, 3.29, 5, 10, np.inf]


def measure_errors(survey, seed):
    text, trips = survey.format_model(), survey.trips.sort_values("resident_id")
    if seed is not None:
        resident_ids = trips["resident_id"].drop_duplicates().sample(frac=0.5, random_state=seed)
        trips = trips[trips["resident_id"].isin(resident_ids)]
    model = parse_model(text)
    offsets = np.cumulative_sum(
        trips.groupby("resident_id").size().to_numpy(), include_initial=True
    )
    diaries = Diaries(offsets, {name: trips[name].to_numpy(float) for name in model.column_names})
    fit = fit_pooled(model, diaries)
    for index, name in enumerate(model.parameter_names):
        restricted_text = text.replace(f"\n{name} = {{}}", f"\n{name} = {{ fixed = 0 }}")
        refit = fit_pooled(parse_model(restricted_text), diaries)
        estimates = {"unchanged": fit.estimates} | {
            method: restrict_estimate(model, fit.estimates, covariance, [f"{name} = 0"]).values
            for method, covariance in (
                ("robust", fit.covariance),
                ("hessian", fit.hessian_covariance),
            )
        }
        yield {"t_ratio": abs(fit.estimates[index]) / fit.standard_errors[index]} | {
            method: max(abs(np.delete(values, index) - refit.estimates) / refit.standard_errors)
            for method, values in estimates.items()
        }


def count_over_one(errors):
    return (errors > 1).sum()


@click.command(help=__doc__)
@click.option("--seed", type=int)
def main(seed):
    surveys = [load_survey() for load_survey in SURVEYS.values()]
    errors = pd.DataFrame(
        row
        for survey in surveys
        if not survey.distributions
        for row in measure_errors(survey, seed)
    )
    groups = errors.groupby(pd.cut(errors.pop("t_ratio"), T_RATIO_EDGES))
    print(groups.agg(["count", "median", "max", count_over_one]).round(2).to_string())


if __name__ == "__main__":
    main()
