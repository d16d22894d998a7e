"""Which test `compare` chooses, and its verdict if a few residents carry the evidence."""

import numpy as np
import pytest
from scipy import special

from choiceledger.dictionary.records import ColumnDefinition, Dictionary
from choiceledger.model.specification import parse_model
from choiceledger.queries.records import FittedModel
from choiceledger.tasks.compare.exponent_nesting import find_model_restrictions
from choiceledger.tasks.compare.nesting import Domains
from choiceledger.tasks.compare.record import ComparisonTask
from tests.tasks.support import create_fit, run_analysis, run_seeds
from tests.tasks.travel import MODES, TRUE_VALUES, Travel, format_model

DOMAINS = Domains(
    {"km": (0, 500), "income": (1000, 1e6)}, {"purpose": ("work", "shop"), "rain": ("0", "1")}
)


@pytest.mark.parametrize(
    ("smaller", "larger", "nested_values"),
    [
        (
            "b * income / 1000",
            "b * min(income / 1000, 50) + c * max(income / 1000 - 50, 0)",
            [2, 2],
        ),
        ("b * x / 1e5", "b * min(x / 1e5, 700) + c * max(x / 1e5 - 700, 0)", [2, 2]),
        ("b * x", "b * abs(x) + c * rain", None),
        ("b * x", "b * x + c * max(x, 0)", [2, 0]),
        ("b * km", "b * abs(km) + c * rain", [2, 0]),
        ("b * (x / 1000 == 77)", "b * (x / 1000 == 78) + c * rain", None),
        ("b * (x / 60 > 77 and x / 60 < 77.01)", "b * km + c * rain", None),
        ("b * rain", "b * rain * (purpose == 'work') + c * rain * (purpose == 'shop')", [2, 2]),
        ("b * rain", "b * rain * (day == 'Sat') + c * rain * (day == 'Sun')", None),
        ("b * km", "b * km * (rain == 1) + c * km * (rain == 0)", [2, 2]),
        ("b * km", "b * boxcox(km, c)", [2, 1]),
        ("b * log(km)", "b * boxcox(km, c)", [2, 0]),
        ("b * km ** 0.3", "b * km ** c", [2, 0.3]),
        ("b * km", "b * km * (income / 40000) ** c", [2, 0]),
        ("b * rain", "b * rain + c * boxcox(km, d)", None),
        ("b * rain", "b * boxcox(km, c)", None),
        ("b * km", "b * (1 + c * rain) * km", [2, 0]),
        ("b * (km + x)", "b * (km + c * x)", [2, 1]),
        ("b * (km + 0.25 * x)", "b * (km + c * x)", [2, 0.25]),
        ("b * km", "b * (c * km + (1 - c) * log(1 + km))", [2, 1]),
        ("b * km", "b * (2 * rain + c * rain * km)", None),
    ],
)
def test_restrictions_hold_for_all_permitted_values(smaller, larger, nested_values):
    names = ["b", "c", *"d" * (", d)" in larger)]
    models = format_model(["b"], walk=smaller), format_model(names, walk=larger)
    values = np.ones(4 + len(names))
    restrictions = find_model_restrictions(*map(parse_model, models), values, DOMAINS)
    if nested_values is None:
        assert restrictions is None
        return
    [row], [target] = restrictions
    assert row @ [*TRUE_VALUES, *nested_values] == pytest.approx(target, abs=1e-6 * abs(row).max())
    assert abs(row[5]) > 0.1 * abs(row).max()


def test_rare_choices_do_not_reverse_vuongs_test():
    travel = Travel(trip_count=8)
    travel.draw_choices()
    utilities = travel.compute_utilities()
    penalties = np.outer(travel.columns["time_walk"] > 100, [0, 0, 0, 2])
    first, second = (special.log_softmax(x, axis=1) for x in (utilities, utilities - penalties))
    assert (second - first)[np.arange(travel.size), travel.get_choices()].sum() < -30
    texts = format_model(), format_model(walk="-2 * (time_walk > 100)")
    task = ComparisonTask(tuple(FittedModel(text, TRUE_VALUES) for text in texts))
    estimates = run_seeds(task, travel.diaries, 12, epsilon=0.5)
    assert max(item.statistics["vuong_z"][0] for item in estimates) < 3


def resolve_comparison(smaller, larger, **definition):
    """Return the models and the domains that a job records if time_bike has a no-service code."""
    columns = [ColumnDefinition(f"time_{mode}") for mode in MODES if mode != "bike"]
    columns += [ColumnDefinition("choice"), ColumnDefinition("rain", "indicator")]
    columns.append(ColumnDefinition("time_bike", minimum=0, maximum=120, **definition))
    fits = tuple(FittedModel(text, ()) for text in (smaller, larger))
    task = (ComparisonTask(fits)).resolve(Dictionary((), tuple(columns)))
    domains = Domains(task.column_ranges, task.column_labels, task.service_code_columns)
    return [parse_model(fit.model_text) for fit in task.fits], domains


@pytest.mark.parametrize("term", ["(time_bike < 1e30)", "(time_bike <= 120)", "(time_bike > 120)"])
def test_dummy_of_a_service_code_is_restricted_to_zero(term):
    texts = format_model(), format_model(["b"], walk=f"b * {term}")
    models, domains = resolve_comparison(*texts, unavailable_values=(999,))
    [row], [target] = find_model_restrictions(*models, np.ones(5), domains)
    assert np.r_[row, target] / row[4] == pytest.approx([0, 0, 0, 0, 1, 0], abs=1e-6)


def test_term_that_differs_only_at_a_service_code_is_not_nested():
    smaller = format_model(["b"], walk="b * rain")
    larger = format_model("bc", walk="b * rain * (time_bike < 1e30)", drive="c * rain")
    models, domains = resolve_comparison(smaller, larger, unavailable_values=(999,))
    assert find_model_restrictions(*models, np.ones(6), domains) is None


def test_rank_deficient_design_has_no_restrictions():
    texts = format_model(), format_model(["b"], walk="b * (time_bike <= 120)")
    models, domains = resolve_comparison(*texts)
    assert find_model_restrictions(*models, np.ones(5), domains) is None


def test_estimate_at_a_bound_gets_vuongs_test():
    travel = Travel(trip_count=2)
    travel.draw_choices(transit=2 * travel.columns["rain"])
    text = format_model(["b = { upper = 0.1 }"], transit="b * rain")
    smaller = travel.create_fit()
    larger = create_fit(text, (*smaller.values, 0.1), np.eye(5) * 0.06**2)
    statistics = run_analysis(ComparisonTask((smaller, larger)), travel.diaries).statistics
    assert statistics["log_likelihood_difference"][0] > 200
    assert "wald_statistic" not in statistics and statistics["p_value"][0] < 1e-6


def test_bound_of_an_untested_parameter_keeps_the_wald_test():
    travel = Travel(2000)
    travel.draw_choices(transit=travel.columns["rain"])
    terms = {"transit": "b * rain", "walk": "c * distance"}
    smaller_text = format_model(["b = { upper = 0.1 }"], transit=terms["transit"])
    larger_text = format_model(["b = { upper = 0.1 }", "c"], **terms)
    covariance = 0.05**2 * (np.eye(6) + 1) / 2
    smaller = create_fit(smaller_text, (*TRUE_VALUES, 0.1), covariance[:5, :5])
    larger = create_fit(larger_text, (*TRUE_VALUES, 0.1, 0.2), covariance)
    statistics = run_analysis(ComparisonTask((smaller, larger)), travel.diaries).statistics
    assert statistics["wald_statistic"][0] == pytest.approx(16)


@pytest.mark.parametrize(
    ("smaller", "larger", "shared_names", "added_names"),
    [
        ("b * (1 + m * rain) * km", "b * (1 + m * rain + n * x) * km", "bm", "n"),
        ("b * (1 + m * rain) * km", "b * (1 - n * x + m * rain) * km", "bm", "n"),
        ("b * (1 + m * rain) * km", "b * (1 + m * rain) * (1 + n * x / 9) * km", "bm", "n"),
        ("b * km ** p", "b * (1 + m * rain) * km ** p", "bp", "m"),
        ("b * km", "b * (1 + m * rain + n * x + o * y + p * z) * km", "b", "mnop"),
    ],
)
def test_added_multipliers_are_restricted_to_zero(smaller, larger, shared_names, added_names):
    texts = (
        format_model(shared_names, walk=smaller),
        format_model(shared_names + added_names, walk=larger),
    )
    models = list(map(parse_model, texts))
    values = np.ones(len(models[1].parameters))
    matrix, targets = find_model_restrictions(*models, values, DOMAINS)
    expected = [[name == x for x in models[1].parameter_names] for name in added_names]
    assert np.array_equal(matrix, expected) and not targets.any()
