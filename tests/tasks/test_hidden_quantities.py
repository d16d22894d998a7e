"""Results in which noise hides a quantity that is not zero."""

import numpy as np
import pytest
from scipy import special

from benchmarks.accuracy.harness import run_job
from benchmarks.cases.winsorized_ratios import sum_by_resident
from choiceledger.dictionary.constraints import apply_constraints
from choiceledger.dictionary.narrowing import find_narrowed_columns
from choiceledger.dictionary.records import ColumnDefinition, Dictionary
from choiceledger.estimation.task import FitTask
from choiceledger.ledger.entries import DictionaryPublished
from choiceledger.model.errors import ModelError
from choiceledger.queries.records import FittedModel, JobStoppedError, Weight
from choiceledger.tasks.calibrate.record import CalibrationTask
from choiceledger.tasks.compare.record import ComparisonTask
from choiceledger.tasks.predict.record import PredictionTask
from choiceledger.tasks.registry import describe_task
from choiceledger.tasks.screen.record import ScreeningTask
from choiceledger.tasks.tabulate.record import TabulationTask
from choiceledger.tasks.tabulate.table_syntax import parse_table
from tests.ledger.harness import Ledger
from tests.tasks.support import (
    compute_coverage,
    compute_rows,
    create_fit,
    index_rows,
    run_analysis,
    run_seeds,
)
from tests.tasks.travel import MODES, TRUE_VALUES, Travel, format_model

FIT = FittedModel(format_model(), TRUE_VALUES)


def create_tabulation(*tables):
    return TabulationTask(tuple(map(parse_table, tables)))


def restrict_mode(travel, mode, resident_share):
    """Return the fit with an availability, and draw the choices."""
    is_available = travel.generator.random(travel.owners[-1] + 1) < resident_share
    is_available = travel.columns["can"] = 1.0 * is_available[travel.owners]
    travel.draw_choices(**{mode: np.where(is_available, 0, -np.inf)})
    text = format_model().replace(f"{mode} = {{ code", f'{mode} = {{ available = "can", code')
    return FittedModel(text, TRUE_VALUES)


def test_omitted_trips_always_give_a_warning():
    travel = Travel(trip_count=8)
    fit = restrict_mode(travel, "drive", 0.8)
    travel.columns["time_drive"][travel.columns["can"] == 0] = np.nan
    scenarios = {f"slow{x}": {"time_drive": f"time_drive + {x}"} for x in (1, 2, 3)}
    task = PredictionTask((fit,), {}, scenarios | {"cars": {"can": "1"}})
    for estimate in run_seeds(task, travel.diaries, 15, epsilon=0.5):
        assert "left out" in " ".join(estimate.warnings)


def test_common_class_beside_a_rare_one_is_covered():
    travel = Travel(trip_count=8)
    travel.columns["owner"] = 1.0 * (travel.owners < 100)
    for table, name, expected in (
        ("share owner(0.5)", "share.owner.under 0.5", 0.995),
        ("count by owner(0.5)", "residents[owner=under 0.5]", 19_900),
    ):
        estimates = run_seeds(create_tabulation(table), travel.diaries, epsilon=0.3)
        assert compute_coverage(estimates, name, expected) >= 0.9


@pytest.mark.parametrize(("target", "epsilon", "min_count"), [(0.14, 0.5, 0), (0.06, 1, 7)])
def test_calibration_has_no_warning_only_for_a_reachable_target(target, epsilon, min_count):
    travel = Travel(
        trip_count=np.ceil(np.random.default_rng(3).lognormal(1.3, 1, 20_000)).astype(int)
    )
    fit = restrict_mode(travel, "bike", 0.12)
    targets = dict(zip(MODES, (0.3, 0.25, target, 0.45 - target), strict=True))
    estimates = run_seeds(CalibrationTask((fit,), targets), travel.diaries, 10, epsilon)
    assert all(item.converged for item in estimates)
    count = sum(not item.warnings for item in estimates)
    assert count >= min_count if min_count else count == 0


def count_jointly_calibrated_models(walk_column, joint_target, epsilon):
    """Count those without a warning. Bike and walk share 12% of the trips, and joint_target."""
    travel = Travel(
        trip_count=np.ceil(np.random.default_rng(3).lognormal(1.3, 1, 20_000)).astype(int)
    )
    text = restrict_mode(travel, "bike", 0.12).model_text
    travel.columns[walk_column] = travel.columns["can"]
    travel.columns["choice"] *= travel.columns["can"]
    text = text.replace("walk = { code", f'walk = {{ available = "{walk_column}", code')
    shares = 0.5, 0.5 - joint_target, joint_target / 2, joint_target / 2
    task = CalibrationTask((FittedModel(text, TRUE_VALUES),), dict(zip(MODES, shares, strict=True)))
    estimates = run_seeds(task, travel.diaries, 10, epsilon)
    assert all(item.converged for item in estimates)
    return sum(not item.warnings for item in estimates)


def test_modes_with_one_availability_must_reach_their_targets_together():
    assert count_jointly_calibrated_models("can", 0.13, 0.5) == 0
    assert count_jointly_calibrated_models("can", 0.06, 2) >= 9


def test_reachable_joint_targets_get_a_model_at_epsilon_1():
    assert count_jointly_calibrated_models("can", 0.06, 1) >= 7


def test_modes_with_overlapping_availabilities_must_reach_their_targets_together():
    assert count_jointly_calibrated_models("can_walk", 0.13, 0.5) == 0
    assert count_jointly_calibrated_models("can_walk", 0.13, 1) == 0


def test_modes_with_disjoint_availabilities_reach_more_than_either_has():
    travel = Travel(trip_count=3)
    text = restrict_mode(travel, "bike", 0.2).model_text
    travel.columns["can_walk"] = (1 - travel.columns["can"]) * (travel.owners % 4 == 0)
    travel.columns["choice"][:] = 0
    text = text.replace("walk = { code", 'walk = { available = "can_walk", code')
    targets = dict(zip(MODES, (0.4, 0.36, 0.12, 0.12), strict=True))
    task = CalibrationTask((FittedModel(text, TRUE_VALUES),), targets)
    assert not any(item.warnings for item in run_seeds(task, travel.diaries, 5))


def add_huge_weights(travel):
    travel.draw_choices()
    weights = travel.columns["weight"] = np.ones(travel.size)
    weights[np.flatnonzero(travel.get_choices() == 1)[::100][:30]] = 200
    return weights


def test_calibration_allows_for_a_few_huge_weights():
    travel = Travel(trip_count=3)
    weights, shifts = add_huge_weights(travel), np.zeros(4)
    observed, utilities = np.bincount(travel.get_choices(), weights), travel.compute_utilities()
    for _ in range(30):
        shifts += np.log(observed / (weights @ special.softmax(utilities + shifts, axis=1)))
    task = CalibrationTask((FIT,), weight=Weight("weight", 200))
    estimates = [item for item in run_seeds(task, travel.diaries, 20) if item.converged]
    assert len(estimates) >= 10
    assert compute_coverage(estimates, "adjustment.transit", shifts[1] - shifts[0]) >= 0.9


def test_comparison_covers_its_capped_total_for_a_few_huge_weights():
    travel = Travel(trip_count=3)
    weights, others = add_huge_weights(travel), (0.2, *TRUE_VALUES[1:])
    first, second = (
        special.log_softmax(travel.compute_utilities(x), axis=1) for x in (TRUE_VALUES, others)
    )
    differences = (second - first)[np.arange(travel.size), travel.get_choices()]
    text = format_model(header='weight = "weight"\nmax_weight = 200')
    task = ComparisonTask((FittedModel(text, TRUE_VALUES), FittedModel(text, others)))
    for estimate in run_seeds(task, travel.diaries, 10):
        value, noise = estimate.statistics["log_likelihood_difference"]
        cap, _ = estimate.statistics["cap"]
        # The weights' mean is winsorized too, so it lies between the ordinary and the plain one.
        totals = [
            sum_by_resident(travel.diaries.offsets, weights * differences / mean)
            .clip(-cap, cap)
            .sum()
            for mean in (1, weights.mean())
        ]
        assert min(totals) - 3 * noise < value < max(totals) + 3 * noise


def test_range_that_would_underflow_is_refused():
    with pytest.raises(ModelError, match="must reach a magnitude"):
        describe_task(create_tabulation("mean distance(0, 1e-320)"))


def test_column_may_have_more_classes_than_a_byte_holds():
    travel, labels = Travel(2000, 2), [f"z{index}" for index in range(256)]
    travel.columns["zone"] = np.tile([3.0, 255.0], 2000)
    travel.diaries.labels["zone"] = tuple(labels)
    rows = compute_rows(create_tabulation(f"share zone({', '.join(labels)})"), travel.diaries)
    values = {name: row.value for name, row in rows.items() if row.value > 0.001}
    assert values == pytest.approx({"share.zone.z3": 0.5, "share.zone.z255": 0.5}, abs=0.01)


def test_screening_allows_for_a_few_huge_weights():
    travel = Travel(trip_count=3)
    weights = add_huge_weights(travel)
    rain = travel.columns["rain"] = np.maximum(travel.columns["rain"], weights > 1)
    expected = travel.fit_logit({"transit": rain}, weights=weights)[0][-1]
    text = format_model(header='weight = "weight"\nmax_weight = 200')
    fit = create_fit(text, *travel.fit_logit(weights=weights))
    task = ScreeningTask((fit,), {"b": {"transit": "rain"}})
    estimates = run_seeds(task, travel.diaries, 10, epsilon=2)
    assert compute_coverage(estimates, "b", expected) >= 0.8


def test_unused_high_weight_cap_adds_little_error():
    travel = Travel(trip_count=3)
    travel.columns["weight"] = travel.generator.uniform(0.5, 1.5, travel.size)
    tables, deviations = (parse_table("share rain(0.5)"),), []
    for cap in 2, 100:
        estimates = run_seeds(TabulationTask(tables, None, Weight("weight", cap)), travel.diaries)
        deviations.append(np.std([item.tables[0].rows[0].value for item in estimates]))
    assert deviations[1] < 2 * deviations[0]


@pytest.mark.parametrize("term", ["rain / (zone == 3)", "log(zone - 1)", "sqrt(zone - 2)", "fee"])
def test_invalid_values_that_select_residents_need_the_minimum_count(term):
    travel = Travel(2000)
    travel.draw_choices()
    travel.columns["zone"] = 3.0 * (travel.owners < 100)
    travel.columns["fee"] = np.where(travel.owners < 100, travel.columns["rain"], np.nan)
    columns = (ColumnDefinition(name, optional=name == "fee") for name in travel.columns)
    dictionary = Dictionary((), tuple(columns))
    task = (FitTask(format_model(["b"], walk=f"b * {term}"))).resolve(dictionary)
    with pytest.raises(JobStoppedError, match="too few residents"):
        run_analysis(task, travel.diaries, 100)
    task = (FitTask(format_model(["b"], walk="b * rain / 60"))).resolve(dictionary)
    assert not describe_task(task).selects_residents


@pytest.mark.parametrize(("member_count", "has_value"), [(499, False), (501, True)])
def test_scenario_or_term_with_values_for_few_residents_is_withheld(member_count, has_value):
    travel = Travel(2000)
    travel.draw_choices()
    travel.columns["fee"] = np.where(travel.owners < member_count, travel.columns["rain"], np.nan)
    rows = compute_rows(PredictionTask((FIT,), {"time_bike": "time_bike + fee"}), travel.diaries)
    assert bool(rows) == has_value
    terms = {"b_fee": {"bike": "fee"}, "b_rain": {"walk": "rain"}}
    rows = compute_rows(ScreeningTask((travel.create_fit(),), terms), travel.diaries)
    assert (rows["b_fee"].note, rows["b_rain"].note) == ("" if has_value else "withheld", "")


def test_term_that_concerns_few_residents_is_protected_by_noise():
    """It takes no count. At epsilon 1, its result says less than those residents' trips would."""
    travel = Travel(20_000)
    travel.draw_choices()
    zone = travel.columns["zone"] = 3.0 * (travel.owners < 100)
    _, covariance = travel.fit_logit({"transit": zone == 3})
    task = ScreeningTask((travel.create_fit(),), {"b": {"transit": "zone == 3"}})
    assert compute_rows(task, travel.diaries)["b"].value is not None
    for estimate in run_seeds(task, travel.diaries, 5):
        row = index_rows(estimate).get("b")
        assert row is None or row.value is None or row.noise > np.sqrt(covariance[-1, -1])


def create_fee_survey(**definition):
    """Return a survey in which 100 of 2,000 residents have a valid `fee`, and its dictionary."""
    travel = Travel(2000)
    travel.draw_choices()
    travel.columns["fee"] = np.where(travel.owners < 100, travel.columns["rain"], 999)
    columns = tuple(
        ColumnDefinition(name, **(definition if name == "fee" else {})) for name in travel.columns
    )
    return apply_constraints(travel.diaries, columns), Dictionary((), columns)


@pytest.mark.parametrize(
    "definition",
    [
        {"missing_values": (999,)},
        {"unavailable_values": (999,)},
        {"optional": True, "maximum": 1},
    ],
)
def test_analyses_of_a_fit_that_omits_trips_need_the_minimum_count(definition):
    diaries, dictionary = create_fee_survey(**definition)
    text = format_model(["b"], walk="b * fee")
    fit = create_fit(text, (*TRUE_VALUES, 0), 0.01 * np.eye(5))
    tasks = (
        FitTask(text),
        PredictionTask((fit,), {}),
        CalibrationTask((fit,)),
        ScreeningTask((fit,), {"c": {"bike": "distance"}}),
        ComparisonTask((FIT, fit)),
    )
    for task in tasks:
        with pytest.raises(JobStoppedError, match="too few residents"):
            run_analysis((task).resolve(dictionary), diaries, 100)
    assert not describe_task((PredictionTask((FIT,), {})).resolve(dictionary)).selects_residents


@pytest.mark.parametrize(
    "earlier_definition",
    [{}, {"maximum": 1, "optional": True}, None],
)
def test_narrowed_range_that_selects_residents_needs_the_minimum_count(earlier_definition):
    diaries, dictionary = create_fee_survey(maximum=1)
    earlier = [] if earlier_definition is None else [create_fee_survey(**earlier_definition)[1]]
    ledger = Ledger()
    for version, item in enumerate([*earlier, dictionary]):
        ledger.commit_entry(DictionaryPublished(version, item, "admin"))
    ledger.restore_from_snapshot()

    def resolve_prediction(fit):
        return (PredictionTask((fit,), {})).resolve(dictionary, ledger.state.narrowed_columns)

    assert not describe_task(resolve_prediction(FIT)).selects_residents
    fit = FittedModel(format_model(["b"], walk="b * fee"), (*TRUE_VALUES, 0))
    with pytest.raises(JobStoppedError, match="too few residents"):
        run_analysis(resolve_prediction(fit), diaries, 100)


def test_widened_range_needs_no_count():
    narrow, wide = (create_fee_survey(maximum=maximum)[1] for maximum in (1, 1000))
    assert not find_narrowed_columns(narrow, wide)


def test_availabilities_in_separate_columns_need_the_minimum_count():
    travel, text = Travel(2000), format_model()
    travel.draw_choices()
    travel.columns["choice"] *= travel.owners < 100
    for mode in MODES[1:]:
        travel.columns[f"can_{mode}"] = 1.0 * (travel.owners < 100)
        text = text.replace(f"{mode} = {{ code", f'{mode} = {{ available = "can_{mode}", code')
    estimate = run_analysis((FitTask(text)).resolve(None), travel.diaries, 100)
    assert "clearly below the minimum of 500" in estimate.warnings[0]
    assert not any(estimate.standard_errors)


def test_ordinary_outliers_widen_many_equal_means_alike():
    travel = Travel(trip_count=8)
    travel.columns["distance"][travel.owners < 150] = 200
    names = [f"distance_{index}" for index in range(12)]
    travel.columns.update(dict.fromkeys(names, travel.columns["distance"]))
    task = create_tabulation(*(f"mean {name}(0, 200)" for name in names))
    for estimate in run_seeds(task, travel.diaries, 10, epsilon=10):
        widths = [row.upper - row.lower for table in estimate.tables for row in table.rows]
        assert len(widths) == len(names) and max(widths) < 5 * np.median(widths)


@pytest.mark.parametrize(("usable_count", "epsilon"), [(100, 1), (200, 1), (400, 10), (499, 1e6)])
def test_empty_diaries_need_the_minimum_count(usable_count, epsilon):
    travel = Travel(3000, np.where(np.arange(3000) < usable_count, 30, 0))
    travel.draw_choices()
    result = run_job(FitTask(format_model()), travel.diaries, epsilon, 0, offline_fraction=0)
    assert "clearly below the minimum of 500" in result.estimate.warnings[0]
    assert not result.estimate.converged and not any(result.estimate.standard_errors)
    assert not result.parameters.any() and not result.estimate.statistics
    assert {len(step.plan.get_candidates()) for step in result.steps} == {64}


def test_fit_of_exactly_500_usable_diaries_converges():
    travel = Travel(3000, np.where(np.arange(3000) < 500, 30, 0))
    travel.draw_choices()
    assert run_analysis(FitTask(format_model()), travel.diaries, 100).converged
