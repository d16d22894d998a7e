"""Loads an exported component in ActivitySim, and compares its probabilities with `predict_on`.

    python -m benchmarks.accuracy.activitysim_export PYTHON

PYTHON is the interpreter of an environment that has ActivitySim, which is no dependency.
"""

import subprocess
import tempfile
import time
from pathlib import Path

import click
import numpy as np
import pandas as pd
import tomli_w

from choiceledger import FitResult, predict_on
from choiceledger.api.jobs import JobDetails
from choiceledger.dictionary.files import create_dictionary
from choiceledger.dictionary.models import resolve_model
from choiceledger.model.specification import parse_model

_SCRIPT = """
import logging, sys, pandas as pd
logging.disable(logging.WARNING)
from activitysim.core import chunk, logit, simulate, workflow
from activitysim.core.configuration.logit import TemplatedLogitComponentSettings
state = workflow.State.make_default(sys.argv[1])
settings = TemplatedLogitComponentSettings.read_settings_file(state.filesystem, "modes.yaml")
coefficients = state.filesystem.get_segment_coefficients(settings, "work")
spec = state.filesystem.read_model_spec(file_name=settings.SPEC)
spec = simulate.eval_coefficients(state, spec, coefficients, None)
choosers = pd.read_csv(sys.argv[1] + "/trips.csv")
with chunk.chunk_log(state, "check", base=True) as sizer:
    utilities = simulate.eval_utilities(state, spec, choosers, {}, "check", chunk_sizer=sizer)
if settings.LOGIT_TYPE == "NL":
    nests = simulate.eval_nest_coefficients(settings.NESTS, coefficients, "check")
    nested = simulate.compute_nested_exp_utilities(utilities, nests)
    nested = simulate.compute_nested_probabilities(state, nested, nests, "check")
    probabilities = simulate.compute_base_probabilities(nested, nests, spec)
else:
    probabilities = logit.utils_to_probs(state, utilities, trace_label="check")
probabilities.to_csv(sys.argv[1] + "/probabilities.csv", index=False)
"""


def create_case(mode_count, has_nests, seed):
    """Return a model with every kind of term, its dictionary, its values and some trips."""
    generator, modes = np.random.default_rng(seed), [f"m{x}" for x in range(mode_count)]
    values = {"b_time": -0.3, "power": 0.6, "b_cost": -0.2, "b_work": 0.4, "elasticity": -0.3}
    values |= {f"asc_{mode}": generator.normal() for mode in modes[1:]}
    trips = pd.DataFrame({"purpose": generator.choice(["work", "shop #2", "home"], 2000)})
    trips["size"] = generator.integers(1, 6, len(trips))
    columns = {"purpose": {"labels": ["work", "shop #2", "home"]}, "size": {}}
    document = {"choice": "choice", "alternatives": {}}
    for index, mode in enumerate(modes):
        times, is_served = generator.uniform(2, 60, len(trips)), generator.random(len(trips)) < 0.8
        trips[f"time_{mode}"] = np.where(is_served | (index == 0), times, -1)
        trips[f"cost_{mode}"] = np.where(
            is_served | (index == 0), generator.uniform(0, 5, 2000), np.nan
        )
        columns |= {f"time_{mode}": {"unavailable_values": [-1], "mode": mode}, f"cost_{mode}": {}}
        text = f"b_time * boxcox(time_{mode}, power)"
        text += f" + b_cost * min(cost_{mode}, 4) * size ** elasticity"
        text += f" + asc_{mode}" * (index > 0)
        text += " + b_work * (purpose in ('work', 'shop #2') and not size > 3) - 0.1" * (index % 2)
        document["alternatives"][mode] = {"utility": text}
    document["alternatives"]["m1"]["available"] = "size >= 2"
    if has_nests:
        values |= {"outer": 0.7, "inner": 0.5}
        document["nests"] = {
            "transit": {"parameter": "outer", "alternatives": modes[1:3], "nests": ["rail"]},
            "rail": {"parameter": "inner", "alternatives": modes[3 : mode_count // 2 + 2]},
        }
    document["parameters"] = {name: {} for name in values}
    dictionary = create_dictionary({"modes": {mode: {} for mode in modes}, "columns": columns})
    text = resolve_model(tomli_w.dumps(document), dictionary)
    return text, dictionary, [values[name] for name in parse_model(text).parameter_names], trips


def create_result(text, dictionary, values):
    from tests.client.documents import create_details

    details = create_details(text, values, [0.01] * len(values))
    return FitResult(
        JobDetails(details.job, details.model, details.covariance, columns=dictionary.columns)
    )


@click.command(help=__doc__)
@click.argument("python")
def main(python):
    for mode_count, has_nests in (4, False), (21, True), (32, True):
        text, dictionary, values, trips = create_case(mode_count, has_nests, mode_count)
        result = create_result(text, dictionary, values)
        with tempfile.TemporaryDirectory() as name:
            for part in "configs", "data", "output":
                Path(name, part).mkdir()
            Path(name, "configs", "settings.yaml").write_text("chunk_training_mode: disabled\n")
            start_time = time.perf_counter()
            result.export_activitysim(Path(name, "configs", "modes.csv"))
            seconds = time.perf_counter() - start_time
            trips.to_csv(Path(name, "trips.csv"), index=False)
            subprocess.run([python, "-c", _SCRIPT, name], check=True, cwd=name)
            actual = pd.read_csv(Path(name, "probabilities.csv"))
        expected = predict_on(result.to_given_model(), trips, dictionary=dictionary).probabilities
        difference = np.abs(actual.to_numpy() - expected.to_numpy()).max()
        click.echo(
            f"{mode_count} alternatives: largest difference {difference:.1e}, "
            f"exported in {seconds:.2f} s"
        )


if __name__ == "__main__":
    main()
