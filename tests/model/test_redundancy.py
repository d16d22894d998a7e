"""A model that no data could identify is refused before any charge, and no other is."""

import re

import pytest
from msgspec.structs import replace

from benchmarks.cases.families import FAMILIES
from choiceledger.dictionary.files import create_dictionary
from choiceledger.estimation.task import FitTask
from choiceledger.model.specification import ModelError, parse_model

DICTIONARY = create_dictionary(
    {
        "modes": {"drive": {}, "bus": {}, "rail": {}},
        "columns": {
            "senior": {"type": "indicator"},
            "has_rail": {"type": "indicator"},
            "purpose": {"labels": ["work", "shop", "other"]},
            "year": {"labels": ["2019", "2020", "2021"]},
            "time": {},
        },
    }
)


def create_task(bus="0", rail="0", available="1", theta=None):
    names = sorted(set(re.findall(r"\bb\d\b", f"{bus} {rail}")))
    lines = ['choice = "choice"', *(f"parameters.{x} = {{}}" for x in ["c_bus", "c_rail", *names])]
    lines += [
        "alternatives.drive.utility = 0",
        f'alternatives.bus.utility = "c_bus + {bus}"',
        f'alternatives.rail = {{ utility = "c_rail + {rail}", available = "{available}" }}',
    ]
    if theta:
        lines += [f"parameters.theta = {theta}"]
        lines += ['nests.transit = { parameter = "theta", alternatives = ["bus", "rail"] }']
    return FitTask("\n".join(lines))


@pytest.mark.parametrize(
    ("task", "name"),
    [
        (create_task(theta="{}"), "theta"),
        (create_task("b1 * senior", "b2 * senior", theta="{}"), "theta"),
        (create_task("b1 * (time > 300)", "b2 * (time > 300)", theta="{}"), "theta"),
        (create_task("b1 * (senior == 1) + b2 * (senior == 0)"), "b2"),
        (create_task("b1 * time + b2 * time * senior + b3 * time * (not senior)"), "b3"),
        (create_task("b1 * boxcox(1 + senior, b2)"), "b2"),
        (create_task("b1 * exp(b2) * time"), "b2"),
    ],
)
def test_unidentified_model_is_refused_but_remains_readable(task, name):
    with pytest.raises(ModelError, match=f"not identified by any data: .*{name}"):
        (task).resolve(DICTIONARY)
    assert name in parse_model(task.model_text).parameter_names


@pytest.mark.parametrize(
    "task",
    [
        create_task(theta="{ fixed = 0.5 }"),
        create_task(available="has_rail", theta="{}"),
        create_task(available="time < 1e6", theta="{}"),
        create_task("b1 * senior", theta="{}"),
        create_task("b1 * time / 1e9", theta="{}"),
        create_task("b1 * max(time - 300, 0) + b2 * (time - 2e4) + b3 * log(time - 5)"),
        create_task("b1 * (purpose == 'work') + b2 * (purpose == 'shop')"),
        create_task("b1 * time * (purpose == 'work' and senior) + b2 * senior * time"),
        create_task("b1 * year", theta="{}"),
        create_task("b1 * exp(-b2 * year)"),
        create_task("b1 * (time - b2) ** 2"),
        create_task("b1 * log(b2 - time)"),
    ],
)
def test_identified_model_is_accepted(task):
    assert replace(task.resolve(DICTIONARY), can_omit_trips=False, column_ranges={}) == task


@pytest.mark.parametrize("family", FAMILIES.values(), ids=FAMILIES)
def test_every_family_is_accepted(family):
    task = FitTask(family.model_text)
    assert replace((task).resolve(None), can_omit_trips=False) == task


@pytest.mark.parametrize(
    ("walk_utility", "expected"), [("b * time_walk", False), ("b * time_bus", True)]
)
def test_no_service_code_needs_the_count_only_if_it_can_drop_a_trip(walk_utility, expected):
    columns = {"time_walk": {}, "time_bus": {"mode": "bus", "unavailable_values": [9999]}}
    modes = {"drive": {}, "walk": {}, "bus": {}}
    text = f"""choice = "choice"
    parameters.b = {{}}
    alternatives.drive.utility = "0"
    alternatives.walk.utility = "{walk_utility}"
    alternatives.bus.utility = "b * time_bus"
    """
    dictionary = create_dictionary({"modes": modes, "columns": columns})
    assert (FitTask(text)).resolve(dictionary).can_omit_trips == expected
