"""A whole study on phone diaries, from description to appraisal, within epsilon 3.

    choiceledger synth --preset phone --output phone
    choiceledger local up cluster --population phone
    python examples/phone_study/study.py cluster/client.toml results
    choiceledger local down cluster

The diaries hold coordinates, times and the chosen mode. Each node adds every mode's time, cost and
availability from zones and skims when `local up` imports them.
"""

import argparse
import itertools
import math
from pathlib import Path

from choiceledger import Client

GENERAL_MODEL = Path(__file__).with_name("general.toml")
# By job. Their rho adds up to less than 0.157, which is epsilon 3.
EPSILONS = {
    "describe": 1.0,
    "general": 1.2,
    "final": 1.4,
    "screen": 0.65,
    "validate": 1.0,
    "calibrated": 0.7,
    "forecast": 1.25,
}
TABLES = (
    "count by income_group",
    "share choice",
    "share choice by purpose",
    "share choice by income_group",
    "mean time_drive by choice",
    "histogram time_drive(8, 12, 16, 20)",
)
# Each can be imposed or not, which gives eight specifications.
RESTRICTIONS = {
    "rain": "b_rain_walk = b_rain",
    "peak": "b_peak_transit = 0",
    "income": "b_low_income_transit = 0",
}
FURTHER_TERMS = {
    "b_children_drive": {"drive": "has_children"},
    "b_young_bike": {"bike": "age_group == 'young'"},
    "b_shopping_drive": {"drive": "purpose == 'shopping'"},
    "b_long_wait": {"transit": "max(wait_transit - 10, 0) / 10"},
}
SCENARIOS = {
    "fare_cut": {"cost_transit": "0.8 * cost_transit"},
    "frequent_service": {"wait_transit": "wait_transit / 2"},
    "road_toll": {"cost_drive": "cost_drive + 2", "time_drive": "0.9 * time_drive"},
}
APPRAISAL = {
    "surplus": "b_cost",
    "revenue": {"drive": "cost_drive", "transit": "cost_transit"},
    "distance": "distance_drive",
}


def run_study(client, output_directory, epsilons=EPSILONS):
    def get_options(job_id):
        # With a fixed job_id, running the study again returns the same jobs and spends nothing.
        return {"job_id": job_id, "purpose": "planning", "epsilon": epsilons[job_id]}

    def print_section(title, content):
        print(f"== {title} ==\n{content}\n")

    output_directory.mkdir(parents=True, exist_ok=True)
    print_section("Columns", client.get_columns()[["description", "unit", "labels"]].to_string())
    print_section(
        "Description", client.tabulate(TABLES, weight="weight", **get_options("describe"))
    )

    # Models see only the estimation half, so that the other half can validate them.
    general = client.fit(GENERAL_MODEL, sample="estimation", **get_options("general"))
    restricted = {
        "+".join(names): general.restrict(*(RESTRICTIONS[name] for name in names))
        for count in (1, 2, 3)
        for names in itertools.combinations(RESTRICTIONS, count)
    }
    table = client.create_table({"general": general, **restricted})
    table.write_file(output_directory / "specifications.csv")
    table.write_file(output_directory / "specifications.tex")
    print_section("Eight specifications", table)

    # A small budget leaves most differences in BIC unresolved. So keep the terms that it resolves:
    # those whose Wald statistic, which allows for the noise, exceeds the BIC's penalty.
    def compute_penalized_statistic(model):
        penalty = math.log(general.job.cohort_size) * model.test.degrees_of_freedom
        return model.test.statistic - penalty

    best = min(restricted.values(), key=compute_penalized_statistic)
    model_path = GENERAL_MODEL
    if compute_penalized_statistic(best) < 0:
        model_path = output_directory / "final.toml"
        best.write_model(model_path)
    final = client.fit(
        model_path, start_from="general", sample="estimation", **get_options("final")
    )
    print_section("The chosen specification", final)
    hour = final.compute_ratio("b_time", "b_cost", scale=6)
    print_section("Dollars an hour", f"{hour.estimate:.2f} ({hour.lower:.2f} to {hour.upper:.2f})")

    screening = client.screen("final", FURTHER_TERMS, sample="estimation", **get_options("screen"))
    print_section("Further terms", screening)
    segments = ["purpose", "income_group"]
    validation = client.validate("final", segments, sample="holdout", **get_options("validate"))
    print_section("Validation", validation)
    calibrated = client.calibrate("final", **get_options("calibrated"))
    print_section("Calibration to everyone's observed shares", calibrated)
    forecast = client.predict(
        calibrated, scenarios=SCENARIOS, **APPRAISAL, **get_options("forecast")
    )
    print_section("Appraisal", forecast)

    calibrated.export_coefficients(output_directory / "mode_choice_coefficients.csv")
    client.write_report(list(epsilons), output_directory / "study.html")
    rho = sum(client.get_job(job_id).rho_spent for job_id in epsilons)
    print_section("Cost", f"rho {rho:.4f}; a resident pays less, being in only one half")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("config", type=Path, help="the cluster's client.toml")
    parser.add_argument("output_directory", type=Path, help="for the tables, reports and export")
    arguments = parser.parse_args()
    with Client(arguments.config) as client:
        run_study(client, arguments.output_directory)
