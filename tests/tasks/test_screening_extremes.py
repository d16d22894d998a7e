"""Screened terms that are rare, huge or incomplete, against refits in NumPy."""

import numpy as np
import pytest

from benchmarks.accuracy.harness import InProcessNodes
from choiceledger.tasks.screen.record import ScreeningTask
from tests.tasks.support import compute_rows, create_fit, index_rows, run_seeds
from tests.tasks.travel import Travel, format_model


def assert_screening_matches(travel, fit, terms, expected, epsilons, max_error_ratio):
    """expected has each term's refit. Only an epsilon below 2 may leave a term without a value."""
    task = ScreeningTask((fit,), terms)
    nodes = InProcessNodes(task, [travel.diaries], 0)
    for seed, epsilon in enumerate(epsilons):
        rows = compute_rows(task, nodes, epsilon, seed)
        for name, (values, covariance) in expected.items():
            row, error = rows.get(name), np.sqrt(covariance[-1, -1])
            if abs(values[-1]) < 2 * error and row and row.p_value is not None:
                assert row.p_value > 1e-4, (name, epsilon)
            if epsilon < 2 and (row is None or row.value is None):
                continue
            # A one-step estimate of a large effect is off by up to a tenth.
            tolerance = 3.5 * row.standard_error + 0.1 * abs(values[-1])
            assert row.value == pytest.approx(values[-1], abs=tolerance), (name, epsilon)
            if epsilon >= 100:
                assert row.standard_error < max_error_ratio * error, name


def test_dummy_of_a_small_group_has_the_refit_coefficient():
    travel = Travel(50_000, 2)
    has_pass = travel.columns["has_pass"] = 1.0 * (travel.owners < 750)
    travel.draw_choices(transit=0.5 * has_pass)
    terms, expected = {"b": {"transit": "has_pass"}}, {"b": travel.fit_logit({"transit": has_pass})}
    assert_screening_matches(travel, travel.create_fit(), terms, expected, [1, 1, 2, 4, 100], 1.3)


def test_rare_choice_does_not_make_an_irrelevant_term_significant():
    travel = Travel(trip_count=6)
    travel.draw_choices()
    expected = {"b": travel.fit_logit({"walk": travel.columns["time_walk"] > 100})}
    terms, epsilons = {"b": {"walk": "time_walk > 100"}}, [0.7, 0.7, 1, 1, 2, 100]
    assert_screening_matches(travel, travel.create_fit(), terms, expected, epsilons, 1.3)


def test_huge_attribute_affects_no_term():
    travel = Travel()
    incomes = travel.columns["income"] = travel.generator.uniform(1e6, 2e7, 20_000)[travel.owners]
    travel.draw_choices(walk=-0.3 * travel.columns["rain"], drive=5e-16 * incomes**2)
    terms = {"b_rain": {"walk": "rain"}, "b_income": {"drive": "income ** 2"}}
    expected = {
        "b_rain": travel.fit_logit({"walk": travel.columns["rain"]}),
        "b_income": travel.fit_logit({"drive": incomes**2}),
    }
    assert_screening_matches(travel, travel.create_fit(), terms, expected, [1, 4, 100], 1.3)


def test_each_term_is_tested_on_its_own_trips():
    travel = Travel()
    is_work, rain = travel.generator.random(travel.size) < 0.4, travel.columns["rain"]
    parking = np.where(is_work, travel.generator.uniform(0, 5, travel.size), np.nan)
    travel.columns["parking"] = parking
    travel.draw_choices(walk=-0.5 * rain * ~is_work, drive=np.nan_to_num(0.4 - 0.05 * parking))
    terms = {"b_rain": {"walk": "rain"}, "b_parking": {"drive": "parking"}}
    expected = {
        "b_rain": travel.fit_logit({"walk": rain}),
        "b_parking": travel.fit_logit({"drive": parking}),
    }
    assert_screening_matches(travel, travel.create_fit(), terms, expected, [1, 4, 100], 1.3)


def test_weakly_determined_box_cox_power_does_not_distort_terms():
    travel = Travel()
    distances = travel.columns["distance"]
    ages = travel.columns["age"] = 1.0 * travel.generator.integers(16, 90, 20_000)[travel.owners]
    transformed = (distances**0.3 - 1) / 0.3
    travel.draw_choices(bike=0.15 * transformed, walk=-0.3 * travel.columns["rain"])
    derivatives = 0.15 * (distances**0.3 * np.log(distances) - transformed) / 0.3
    base_terms = {"bike": transformed}, {"bike": derivatives}
    values, covariance = travel.fit_logit(*base_terms)
    text = format_model(["b", "power"], bike="b * boxcox(distance, power)")
    fit = create_fit(text, values + np.eye(6)[5] * 0.3, covariance)
    terms = {"b_age": {"walk": "age"}, "b_rain": {"walk": "rain"}}
    expected = {
        "b_age": travel.fit_logit(*base_terms, {"walk": ages}),
        "b_rain": travel.fit_logit(*base_terms, {"walk": travel.columns["rain"]}),
    }
    assert_screening_matches(travel, fit, terms, expected, [1, 2, 4, 100], 1.3)


def test_nearly_collinear_term_is_not_attenuated():
    travel = Travel(trip_count=1)
    logarithms = np.log(travel.columns["time_transit"])
    travel.draw_choices(transit=3 * (logarithms - logarithms.mean()))
    terms = {"b": {"transit": "log(time_transit)"}, "b_rain": {"walk": "rain"}}
    base_terms = [{mode: travel.columns["distance"]} for mode in ("transit", "bike", "walk")]
    text = format_model("abc", transit="a * distance", bike="b * distance", walk="c * distance")
    fit = create_fit(text, *travel.fit_logit(*base_terms))
    task = ScreeningTask((fit,), {f"new_{name}": item for name, item in terms.items()})
    expected = compute_rows(task, travel.diaries)["new_b"].value
    rows = [index_rows(item).get("new_b") for item in run_seeds(task, travel.diaries, epsilon=0.7)]
    values = [row.value for row in rows if row and row.value is not None]
    assert len(values) >= 15
    assert np.mean(values) == pytest.approx(expected, rel=0.12)
