"""No diary value may change the work of building the design, which a researcher can time."""

import sys
from pathlib import Path

import numpy as np
import pytest

from choiceledger.model.data import arithmetic, design
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model

MODEL = parse_model("""
choice = "mode"
filter = "zone == 3 and flag == 1 or purpose == 'work'"
weight = "w"
parameters = { b = {}, c = {}, asc = { distribution = "normal" } }
[alternatives.0]
available = "has_car"
utility = "b * (1e9 * flag + log(x) + exp(1000 * y)) + c * x * 1e-150 * 1e-160"
[alternatives.1]
utility = "asc + b * (1e9 * flag + x ** y + sqrt(y) / x + max(x, y))"
""")
SPECIAL_VALUES = [
    0,
    1,
    3,
    -1,
    -2.5,
    0.5,
    5e-324,
    1e-310,
    1e-42,
    1e40,
    1e308,
    np.inf,
    -np.inf,
    np.nan,
]


def create_diaries(name="x", value=1.0):
    """Return ordinary diaries, but with value in column name of the second resident."""
    columns = {key: np.ones(12) for key in MODEL.column_names}
    columns |= {"zone": np.full(12, 3.0), "y": np.full(12, 1e-3)}
    columns[name][4:9] = value
    return Diaries(np.array([0, 4, 9, 12]), columns)


def trace_work(diaries):
    """Return each bytecode instruction that the package runs, with the shapes of its arrays."""
    events, directory = [], str(Path(design.__file__).parent)

    def record_event(frame, event, argument):
        if not frame.f_code.co_filename.startswith(directory):
            return None
        frame.f_trace_opcodes = True
        values = [] if event == "opcode" else [argument, *frame.f_locals.values()]
        shapes = [(item.shape, item.dtype) for item in values if isinstance(item, np.ndarray)]
        events.append((frame.f_code.co_name, frame.f_lasti, shapes))
        return record_event

    previous_function = sys.gettrace()
    sys.settrace(record_event)
    try:
        result = design.build_design(MODEL, diaries, np.float32)
        result.compute_null_log_likelihoods()
        result.compute_attribute_variances(design.build_terms(MODEL))
    finally:
        sys.settrace(previous_function)
    return events


def has_subnormal(values):
    magnitudes = np.abs(values)
    return ((magnitudes > 0) & (magnitudes < np.finfo(values.dtype).smallest_normal)).any()


@pytest.mark.parametrize("name", MODEL.column_names)
def test_instructions_and_array_shapes_do_not_depend_on_values(name):
    assert design.build_design(MODEL, create_diaries()).is_usable.all()
    # Python 3.12 reports instructions only from the second trace on.
    trace_work(create_diaries())
    expected = trace_work(create_diaries())
    assert len(expected) > 1000
    for value in SPECIAL_VALUES:
        assert trace_work(create_diaries(name, value)) == expected, value


@pytest.mark.parametrize("name", ["x", "y"])
def test_no_operand_takes_a_slow_path(name, monkeypatch):
    calls = []

    def record_calls(ufunc):
        def call_ufunc(*operands):
            calls.append((ufunc.__name__, *map(np.copy, operands), ufunc(*operands)))
            return ufunc(*operands)

        return call_ufunc

    library_functions, instructions = {"log", "exp", "power"}, {"multiply", "divide", "sqrt"}
    for function in library_functions | instructions:
        monkeypatch.setattr(np, function, record_calls(getattr(np, function)))
    for value in SPECIAL_VALUES:
        features = design.build_design(MODEL, create_diaries(name, value), np.float32).features
        assert np.isfinite(features).all()
        assert not has_subnormal(features)
    assert {call[0] for call in calls} == library_functions | instructions
    for function, *arrays in calls:
        assert not any(map(has_subnormal, arrays)), function
        assert function in instructions or all(np.isfinite(item).all() for item in arrays), function


@pytest.mark.parametrize("operator", ["log", "exp", "sqrt", "power", "multiply", "divide", "add"])
def test_guarded_arithmetic_equals_numpy(operator):
    values = [0, 1, -1, 2, -2, 3, -3, 0.5, -0.5, 1e-6, 17.3, 1e6, 1e40, np.inf, np.nan]
    ufunc = getattr(np, operator)
    operands = [item.ravel() for item in np.meshgrid(*[values] * ufunc.nin)]
    with np.errstate(all="ignore"):
        expected = ufunc(*operands)
    expected[np.isnan(operands).any(axis=0)] = np.nan
    np.testing.assert_array_equal(
        arithmetic.apply_operator(operator, *operands), arithmetic.limit_magnitudes(expected)
    )
