"""The neighbouring diaries and the jobs of leak.py.

The node's calibration sample holds only the values 1 and 2. So the jobs also send the other
residents' trips down slow paths, to use up the padding that would hide the target's.
"""

from dataclasses import dataclass

import numpy as np
import pandas as pd

OTHER_RESIDENT_COUNT = 780
# Diaries of 32 trips cost the kernel most, relative to the calibration sample of such a node. With
# 96, the node has the default capacity, and two shards if it has two cores.
OTHER_TRIP_COUNTS = {"single": 32, "sharded": 96}
NODE_OPTIONS = {"single": ["--trip-capacity", 2**16], "sharded": []}
BASELINE = "baseline"
TARGET_TRIP_COUNTS = {BASELINE: 2000, "values": 2000, "length": 10, "longest": 8192}

DICTIONARY = """
[modes]
a = { description = "First mode" }
b = { description = "Second mode" }
[columns]
time_a = { description = "Time by a", minimum = 0, maximum = 100 }
time_b = { description = "Time by b", minimum = 0, maximum = 100 }
zone = { description = "Home zone; only the target lives in zone 0" }
flag = { description = "The target's secret", type = "indicator" }
wait = { description = "May be missing, subnormal or huge" }
stop = { description = "Name of the nearest stop", type = "text" }
aid = { description = "Mobility aid, if any", labels = ["wheelchair", "cane"] }
"""
MAPPING = 'optional = ["wait", "aid"]'
_SPECIAL_VALUES = [np.nan, 1e-310, -1e-310, 1e-160, 1e-42, 1e200, -1.5, 0.0]
_STOP_COUNT = 3000


def create_trips(diary_name, node_kind):
    """Return the node's trips. Only those of resident r0 depend on diary_name."""
    zones = np.repeat(1 + np.arange(OTHER_RESIDENT_COUNT), OTHER_TRIP_COUNTS[node_kind])
    others = _draw_trips(zones, seed=0)
    target = _draw_trips(np.zeros(TARGET_TRIP_COUNTS[diary_name], int), seed=1)
    if diary_name == "values":
        stops = [f"private stop {index}" for index in target.index]
        target = target.assign(flag=1, stop=stops, aid="wheelchair")
    elif diary_name != "longest":
        target = target.assign(flag=0, wait=1.5, stop="stop 0", choice="a")
    return pd.concat([target, others])


def _draw_trips(zones, seed):
    generator, size = np.random.default_rng(seed), len(zones)
    time_a, time_b = generator.uniform(5, 60, (2, size)).round(2)
    prefers_a = 0.05 * (time_b - time_a) > generator.logistic(size=size)
    return pd.DataFrame(
        {
            "resident_id": [f"r{zone}" for zone in zones],
            "choice": np.where(prefers_a, "a", "b"),
            "time_a": time_a,
            "time_b": time_b,
            "zone": zones,
            "flag": zones % 2,
            "wait": generator.choice(_SPECIAL_VALUES, size),
            "aid": "",
            "stop": [f"stop {index}" for index in generator.integers(_STOP_COUNT, size=size)],
        }
    )


def _format_model(parameters, utility, condition=None, extra_term="0"):
    """MODE in utility stands for each alternative's name. Only b has extra_term."""
    lines = [
        'choice = "choice"',
        f'filter = "{condition}"' if condition else "",
        f"parameters = {{ {parameters} }}",
        f'alternatives.a.utility = "{utility.replace("MODE", "a")}"',
        f'alternatives.b.utility = "{utility.replace("MODE", "b")} + {extra_term}"',
    ]
    return "\n".join(lines)


def _repeat_term(term, count):
    return "+".join([term] * count)


@dataclass(frozen=True)
class Case:
    """A call of a `Client` method, which each block of measurements makes job_count times."""

    method: str
    arguments: dict
    job_count: int
    epsilon: float = 1.0


BASE_FIT_ID = "base"
BASE_MODEL = _format_model("b_time = {}", "b_time * time_MODE")
_SLOW_OPERATIONS = "log(wait) + exp(-740 * abs(wait)) + wait**time_a + sqrt(wait) / wait * wait"
_MIXED_PARAMETERS = (
    'b_time = { distribution = "negative_lognormal", start = -3, scale = 1 }, '
    'asc = { distribution = "normal", scale = 1 }'
)
_EXTREME_PARAMETERS = (
    'b_time = { distribution = "normal", start = -2, scale = 0.01, sd = { start = 1e-20 } }, '
    'b_flag = { distribution = "lognormal", start = 40, scale = 1, sigma = { fixed = 1 } }, '
    "b_tiny = { start = 1e-25, scale = 1e-25 }"
)
_MODELS = {
    "long_sum": _format_model(
        "b_time = {}",
        f"b_time * (1e9 + {_repeat_term('log(time_MODE)', 650)})",
        "zone == 0 and flag == 1",
    ),
    "special_values": _format_model(
        "b_time = {}", "b_time * time_MODE", extra_term=_repeat_term(_SLOW_OPERATIONS, 4)
    ),
    "text_labels": _format_model(
        "b_time = {}", "b_time * time_MODE", extra_term=_repeat_term("(stop == 'stop 1')", 40)
    ),
    "column_kind": _format_model(
        "b_time = {}", "b_time * time_MODE", extra_term=_repeat_term("(aid == 'cane')", 40)
    ),
    "filter": _format_model(
        _MIXED_PARAMETERS, "b_time * time_MODE", "zone != 0 or flag == 1", "asc"
    ),
    "extreme_start": _format_model(
        _EXTREME_PARAMETERS,
        "b_time * time_MODE",
        extra_term="b_flag * 1e12 * (zone == 0) * flag * time_b + b_tiny * 1e-17 * flag * time_a",
    ),
    "generic": _format_model(
        'b_time = { distribution = "negative_lognormal", start = -3, scale = 1 }, power = {}, '
        'asc = { distribution = "normal", scale = 1, correlation = ["b_time"] }, price = {}',
        "b_time * (boxcox(time_MODE, power) + price * flag * wait * time_MODE)",
        extra_term="asc + 720 * (zone == 0) * flag",
    ),
}
_SEARCH_MODELS = {
    f"model_{index}": _format_model(
        f"{_MIXED_PARAMETERS}, b_flag = {{}}",
        "b_time * time_MODE",
        "zone != 0 or flag == 1",
        f"asc + b_flag * {term}",
    )
    for index, term in enumerate(("flag", "flag * time_b / 30"))
}
CASES = {
    "long_sum": Case("fit", {"model": _MODELS["long_sum"], "iterations": 1}, 4),
    "special_values": Case("fit", {"model": _MODELS["special_values"], "iterations": 1}, 10),
    "text_labels": Case("fit", {"model": _MODELS["text_labels"], "iterations": 1}, 10),
    "column_kind": Case("fit", {"model": _MODELS["column_kind"], "iterations": 1}, 10),
    "filter": Case("fit", {"model": _MODELS["filter"], "iterations": 12}, 1, epsilon=8.0),
    "extreme_start": Case(
        "fit", {"model": _MODELS["extreme_start"], "iterations": 11, "proposer": "plain"}, 1
    ),
    "generic": Case("fit", {"model": _MODELS["generic"], "iterations": 12}, 1, epsilon=8.0),
    "search": Case("search", {"models": _SEARCH_MODELS}, 1, epsilon=16.0),
    "tabulate": Case(
        "tabulate",
        {
            "tables": ["mean wait(-1, 1)", "share choice by zone(1)", "count by flag"],
            "filter": "zone != 0 or flag == 1",
        },
        2,
        epsilon=4.0,
    ),
    "predict": Case(
        "predict",
        {"fit": BASE_FIT_ID, "changes": {"time_a": "time_a + 14400 * flag + wait"}},
        3,
    ),
}
