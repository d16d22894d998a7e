"""A study on synthetic diaries: two specifications, the value of time and a fare cut.

    choiceledger synth --preset town --output town
    choiceledger local up cluster --population town
    python examples/synthetic_town.py cluster/client.toml town/model.toml
    choiceledger local down cluster

The five jobs fit within the allowance of most simulated residents, once per cluster.
"""

import argparse
from pathlib import Path

from choiceledger import Client

PURPOSE = "planning"

parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
parser.add_argument("config", type=Path, help="the cluster's client.toml")
parser.add_argument("model", type=Path, help="the model.toml that synth wrote")
parser.add_argument("--report", type=Path, default=Path("town-report.html"))
arguments = parser.parse_args()

with Client(arguments.config) as client:
    plan = client.plan(arguments.model, purpose=PURPOSE, epsilon=1)
    print(
        f"About {plan.cohort_size:,} residents; standard errors will be "
        f"{plan.standard_error_ratio:.2f} times those of a non-private fit.\n"
    )

    full = client.fit(arguments.model, purpose=PURPOSE, epsilon=1, name="Town mode choice")
    print(full.summary(), end="\n\n")
    client.write_report(full.job_id, arguments.report)

    # b_time is lognormal, per 10 minutes. Its tail puts the mean above the median.
    for statistic in ("mean", "median"):
        value = full.compute_ratio("b_time", "b_cost", scale=6, statistic=statistic)
        print(
            f"The {statistic} value of an hour is {value.estimate:.2f} "
            f"({value.lower:.2f} to {value.upper:.2f})."
        )

    # Do hills matter? Fit the model without them, and score both fits on one cohort.
    flat_model = arguments.model.read_text().replace("b_hill = {}", "b_hill = { fixed = 0 }")
    flat = client.fit(flat_model, purpose=PURPOSE, epsilon=0.7, start_from=full.job_id)
    comparison = client.compare(flat.job_id, full.job_id, purpose=PURPOSE, epsilon=0.5)
    print(comparison.to_dataframe().round(4), end="\n\n")

    fare_cut = {"cost_transit": "0.8 * cost_transit"}
    shares = client.predict(full.job_id, fare_cut, purpose=PURPOSE, epsilon=0.5)
    print(shares.to_dataframe().round(4), end="\n\n")

    elasticities = client.estimate_elasticities(
        full.job_id, ["cost_transit", "time_transit"], purpose=PURPOSE, epsilon=0.5
    )
    print(elasticities.to_dataframe().round(4))
