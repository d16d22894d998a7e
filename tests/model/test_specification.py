import contextlib
import re

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from choiceledger.model.specification import ModelError, parse_model, read_model_text

MODEL_TEXT = """
choice = "choice"
filter = "distance > 0.2"

[parameters]
asc = { distribution = "normal" }
b_time = { distribution = "negative_lognormal" }
b_cost = { start = -0.1, upper = 0 }

[alternatives.drive]
available = "has_car"
utility = "b_time * time_drive + b_cost * cost_drive"

[alternatives.transit]
utility = "asc + b_time * time_transit + b_cost * cost_transit / 100"
"""


def build_model_text(parameters: str, *utilities: str) -> str:
    """parameters holds names, or name=table pairs, separated by semicolons."""
    lines = [item if "=" in item else f"{item} = {{}}" for item in parameters.split(";")]
    lines += [f"[alternatives.a{i}]\nutility = '''{text}'''" for i, text in enumerate(utilities)]
    return 'choice = "choice"\n[parameters]\n' + "\n".join(lines)


def test_reports_names_starts_bounds_and_columns():
    model = parse_model(MODEL_TEXT)
    assert model.parameter_names == ("asc.mean", "asc.sd", "b_time.mu", "b_time.sigma", "b_cost")
    assert [parameter.has_start for parameter in model.parameters] == [False] * 4 + [True]
    assert model.start_values[-1] == -0.1
    assert model.lower_bounds.tolist() == [-np.inf, 0, -np.inf, 0, -np.inf]
    assert model.upper_bounds.tolist() == [np.inf] * 4 + [0]
    expected = "choice distance has_car time_drive cost_drive time_transit cost_transit"
    assert model.column_names == tuple(expected.split())


def test_byte_order_mark_and_crlf_give_the_same_model(tmp_path):
    path = tmp_path / "model.toml"
    path.write_text(MODEL_TEXT, encoding="utf-8-sig", newline="\r\n")
    assert parse_model(read_model_text(path)) == parse_model(MODEL_TEXT)


def test_unreadable_files_are_named(tmp_path):
    path = tmp_path / "model.toml"
    with pytest.raises(ModelError, match=r"model\.toml: No such file"):
        read_model_text(path)
    path.write_text(MODEL_TEXT, encoding="utf-16")
    with pytest.raises(ModelError, match="not UTF-8"):
        read_model_text(path)


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ('choice = "choice"', "", "missing required field `choice`"),
        ('choice = "choice"', "choice = choice", "invalid TOML"),
        ('choice = "choice"', "choice = " + "[" * 5000, "nested too deeply"),
        ('choice = "choice"', "#" * 70000, "longer than 65536"),
        ("filter =", "filters =", "unknown key 'filters'"),
        ("start =", "strat =", "parameter 'b_cost': unknown key 'strat'"),
        ("available =", "availability =", "alternative 'drive': unknown key 'availability'"),
        ("{ start = -0.1, upper = 0 }", "-0.1", "parameter 'b_cost': expected a table"),
        ("start = -0.1", 'start = "-0,1"', "parameter 'b_cost'"),
        ("start = -0.1", "start = nan", "start = nan"),
        ("start = -0.1", "start = 1", "outside the bounds"),
        ("start = -0.1", "lower = 0", "not below upper"),
        ("start = -0.1", "fixed = 1", "'fixed' excludes"),
        ("start = -0.1", "sd = {}", "require a distribution"),
        ('"normal"', '"gamma"', "unknown distribution 'gamma'"),
        ('"normal"', '"normal", sigma = {}', "is named 'sd'"),
        ('"normal"', '"normal", sd = { start = -1 }', "must be positive"),
        ("has_car", "b_cost < 0", "availability of 'drive': parameter 'b_cost'"),
        ("distance > 0.2", "Resident_ID == 7", "identifier column 'Resident_ID'"),
        ("cost_drive", "`trip_id`", "identifier column 'trip_id'"),
        ("alternatives.transit", "alternatives.Drive", "both match"),
        ("b_cost * cost_drive", "(b_cost > 0) * b_time", "parameter 'b_cost' cannot appear"),
        ("b_cost * cost_drive", "boxcox(b_cost)", "takes 2 arguments"),
        ("b_cost * cost_drive", "min(exp(b_cost), 1)", "'b_cost' cannot appear in 'minimum'"),
        ("cost_drive", "cost_drive ^ 2", "'**'"),
        ("cost_drive", "0,5", "decimals with a point"),
        ("cost_drive", "cost_drive / 0", "divides by zero"),
        ("cost_drive", "1e999", "too large"),
        ("cost_drive", "log(a, 2)", "takes 1 argument"),
        ("cost_drive", "(1 < a < 2)", "'a < b and b < c'"),
        ("distance > 0.2", "purpose == 1 or 3", "filter: write 'a == 1 or a == 3'"),
        ("cost_drive", "__import__('os')", "unknown function '__import__'"),
        ("cost_drive", "cost.real", "unsupported syntax: Attribute"),
        ("cost_drive", "(cost", "invalid syntax"),
        ("cost_drive", "-" * 100 + "x", "nested deeper"),
        ("cost_drive", "-" * 8000 + "x", "nested too deeply"),
        ("cost_drive", "x+" * 5000 + "x", "longer than 8192"),
    ],
    ids=lambda value: value[:30],
)
def test_invalid_model_gets_one_line_that_names_the_cause(old, new, expected):
    with pytest.raises(ModelError, match=re.escape(expected)) as error:
        parse_model(MODEL_TEXT.replace(old, new, 1))
    assert "\n" not in str(error.value)


@pytest.mark.parametrize(
    ("alternative_count", "fixed_count", "random_count", "expected"),
    [
        (32, 104, 12, None),
        (1, 1, 0, "2 to 32 alternatives"),
        (33, 1, 0, "2 to 32 alternatives"),
        (2, 105, 12, "1 to 128 parameters"),
        (2, 0, 13, "0 to 12 random"),
    ],
)
def test_limits(alternative_count, fixed_count, random_count, expected):
    tables = ["{}"] * fixed_count + ['{ distribution = "normal" }'] * random_count
    parameters = ";".join(f"b{index} = {table}" for index, table in enumerate(tables))
    utilities = [
        " + ".join(f"b{index} * x{index}_{j}" for index in range(len(tables)))
        for j in range(alternative_count)
    ]
    text = build_model_text(parameters, *utilities)
    if expected is None:
        assert len(parse_model(text).parameters) == 128
    else:
        with pytest.raises(ModelError, match=expected):
            parse_model(text)


RANDOM = '{ distribution = "normal" }'
COMPONENT = '{ distribution = "normal", fixed = 0 }'


@pytest.mark.parametrize(
    ("parameters", "utilities", "expected"),
    [
        ("a;b", ("a * x", "0"), "'b' appears in no utility"),
        ("a;b;c", ("a + c * x", "b"), "parameters a, b are"),
        ("a;b;c", ("a * x + x / 60 * b + c", "0"), "parameters a, b are"),
        ("a;b", ("a * Cost + b * cost", "0"), "parameters a, b are"),
        ("a;b;c", ("a * x + b * y + c * (x - 2 * y)", "0"), "parameters a, b, c are"),
        ("a;b", ("a * income + b", "income * a"), "parameter a is"),
        (f"a={RANDOM};b", ("a * x * y", "b * y * x"), "parameters a.mean, b are"),
        (f"a={RANDOM};b={COMPONENT}", ("a", "b"), "parameters a.sd, b.sd are"),
    ],
)
def test_unidentified_parameters_are_named(parameters, utilities, expected):
    with pytest.raises(ModelError, match=re.escape(expected)):
        parse_model(build_model_text(parameters, *utilities))


@pytest.mark.parametrize(
    ("parameters", "utilities"),
    [
        ("a;b={ fixed = 0 }", ("a", "b")),
        ("a;b;c", ("a * x + b * x * x + c * log(x)", "0")),
        ("a;b", ("a * (x == 1) + b * (x == 2)", "0")),
        ('a;b={ distribution = "lognormal" }', ("(a + b) * x", "0")),
        (f"a={RANDOM};b={RANDOM};c={COMPONENT}", ("a", "b", "c")),
    ],
)
def test_identified_models_are_accepted(parameters, utilities):
    assert parse_model(build_model_text(parameters, *utilities)).parameters


TOKENS = [*'ab x01+-*/(),<`"#\n\0é', "**", "==", "log(", "min(", " and ", "not ", "1e200", "1e-200"]


@settings(max_examples=500, deadline=None, derandomize=True, database=None)
@given(st.lists(st.sampled_from(TOKENS), max_size=12).map("".join))
def test_any_expression_is_parsed_or_raises_a_model_error(text):
    with contextlib.suppress(ModelError):
        assert parse_model(build_model_text("a;b", "a * y", f"b + a * {text}")).parameter_names
