"""The study's second year: a second lab evaluates a service change on a second wave of diaries.

Run study.py first, and keep its cluster running:

    python examples/phone_study/second_wave.py phone wave-2
    python examples/phone_study/follow_up.py cluster phone wave-2 results

This script plays four parties, each of which has its own machine in a real consortium: the first
lab, the administrator, the hosts of the diaries, and the second lab.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

from choiceledger import Client

CATALOG = Path(__file__).with_name("catalog.toml")
FIRST_LAB, SECOND_LAB = "simulation", "Transit Agency"
# Of the first lab's extension, the second lab's quota, and the three jobs within that quota.
EPSILONS = {"extended": 1.0, "quota": 2.0, "change": 1.0, "transfer": 0.6, "variants": 1.5}
BEFORE, AFTER = "day < '2026-09-01'", "day >= '2026-09-01'"
NEW_COLUMN = '\n[columns.day]\ndescription = "The departure"\ntype = "date"\n'


def run_command(*arguments):
    command = [sys.executable, "-m", "choiceledger", *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def print_section(title, content):
    print(f"== {title} ==\n{content}\n")


def publish_first_results(client, epsilon):
    """Only a fit's own diaries can extend it, so this comes before the second wave."""
    extended = client.extend("final", epsilon=epsilon, job_id="extended")
    print_section("The final fit, extended for publication", extended)
    for job_id in ("extended", "calibrated", "forecast"):
        client.share_job(job_id, SECOND_LAB)


def admit_second_lab(cluster, quota_epsilon, output_directory):
    """Return the new lab's client.toml. The dictionary gains a column of dates."""
    config, directory = ("--config", cluster / "client.toml"), output_directory / "agency"
    options = "--institution", SECOND_LAB, "--output", directory
    run_command("consortium", "issue", cluster / "consortium", "researcher", "analyst", *options)
    run_command("consortium", "quota", SECOND_LAB, "--epsilon", quota_epsilon, *config)
    path = output_directory / "dictionary.toml"
    path.write_text(run_command("dictionary", "show", *config) + NEW_COLUMN)
    run_command("dictionary", "publish", path, *config)
    return directory / "client.toml"


def import_waves(cluster, population, second_wave):
    """Each host imports its first wave again, now with dates, and then adds the second."""
    for path in sorted((population / "diaries").iterdir()):
        command = "node", "import", cluster / "data" / path.stem
        options = "--mapping", second_wave / "first-mapping.toml", "--batch", "wave-1", "--replace"
        run_command(*command, path, *options)
        options = "--mapping", second_wave / "second-mapping.toml", "--batch", "wave-2"
        run_command(*command, second_wave / "diaries" / f"{path.stem}.csv", *options)


def evaluate_change(client, output_directory, epsilons):
    def get_options(job_id):
        return {"job_id": job_id, "purpose": "planning", "epsilon": epsilons[job_id]}

    tables = "share choice", "median wait_transit", "mean time_drive"
    change = client.tabulate(
        tables, between=(BEFORE, AFTER), weight="weight", **get_options("change")
    )
    print_section("Before and after", change)
    observed = change.statistics["second_minus_first.share.choice.transit"]
    forecast = client.get_analysis("forecast").statistics["change.frequent_service.transit"]
    print_section(
        "The change in transit's share",
        f"observed {observed.lower:.3f} to {observed.upper:.3f}; "
        f"the first lab had forecast {forecast.lower:.3f} to {forecast.upper:.3f}",
    )
    transfer = client.validate("calibrated", filter=AFTER, **get_options("transfer"))
    print_section("The first lab's model on the second wave", transfer)

    plan = client.plan(CATALOG, purpose="planning", epsilon=epsilons["variants"], usable_percent=99)
    print_section("Plan", f"{plan.model_count} models at precision {plan.standard_error_ratio:.1f}")
    search = client.search(CATALOG, **get_options("variants"))
    print_section("Eight variants on the second wave", search)
    best = min(search.models, key=lambda model: model.bic_difference)
    table = client.create_table({"First wave": "extended", "Second wave": best.job_id})
    table.write_file(output_directory / "waves.csv")
    print_section("Both labs' models", table)
    client.share_job("variants", FIRST_LAB)
    client.write_report(
        ["change", "transfer", "variants", best.job_id], output_directory / "follow-up.html"
    )


def run_follow_up(cluster, population, second_wave, output_directory, epsilons=EPSILONS):
    """Return the second lab's client.toml."""
    output_directory.mkdir(parents=True, exist_ok=True)
    with Client(cluster / "client.toml") as client:
        publish_first_results(client, epsilons["extended"])
    config = admit_second_lab(cluster, epsilons["quota"], output_directory)
    import_waves(cluster, population, second_wave)
    with Client(config) as client:
        evaluate_change(client, output_directory, epsilons)
    [usage] = json.loads(run_command("status", "--json", "--config", config))["institutions"]
    print_section("Quota", f"epsilon {usage['epsilon_spent']:.2f} of {usage['epsilon_quota']:g}")
    return config


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("cluster", type=Path, help="the directory of `local up`")
    parser.add_argument("population", type=Path, help="the directory of `synth`")
    parser.add_argument("second_wave", type=Path, help="the directory of second_wave.py")
    parser.add_argument("output_directory", type=Path, help="for the tables and the report")
    run_follow_up(**vars(parser.parse_args()))
