"""Each member of a search is a real fit. The oracle shares no code with the product."""

import numpy as np
import pytest

from benchmarks.accuracy.harness import run_job
from benchmarks.cases.catalogs import Catalog, convert_to_diaries, fit_logit
from benchmarks.cases.survey_corpus import Survey
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.estimation.task import FitTask
from choiceledger.model.specification import parse_model
from choiceledger.tasks.registry import create_planner
from choiceledger.tasks.search.record import SearchTask
from choiceledger.tasks.search.results import decode_results
from tests.search.catalogs import MODEL_TEXT, NEST_OPTION, OPTIONAL_TEXT
from tests.search.panels import OPTIONS, create_catalog, generate_trips, run_search


def fit_oracles(catalog, members):
    return [fit_logit(catalog.select_variant(member.options)) for member, _ in members]


def assert_members_match_pooled_fits(members, trips, error_tolerance=0.15):
    """Estimates within a third of a standard error, and standard errors of the same size."""
    diaries, log_likelihoods = convert_to_diaries(trips), []
    for member, result in members:
        pooled = fit_pooled(parse_model(member.model_text), diaries, thread_count=1)
        errors = np.sqrt(np.diag(pooled.covariance))
        assert result.estimate.converged, result.estimate.warnings
        assert (result.values - pooled.estimates) / errors == pytest.approx(0 * errors, abs=1 / 3)
        assert result.estimate.standard_errors == pytest.approx(errors, rel=error_tolerance)
        log_likelihoods.append(pooled.log_likelihood)
    differences = [result.rank.difference for _, result in members]
    assert differences == pytest.approx(log_likelihoods - np.max(log_likelihoods), abs=5)


def test_members_without_noise_equal_the_oracle():
    catalog = create_catalog(generate_trips())
    job, members = run_search({"a": catalog.format_text()}, generate_trips(), offline_fraction=0)
    oracles = fit_oracles(catalog, members)
    best = max(oracle.resident_log_likelihoods.sum() for oracle in oracles)
    assert job.estimate.converged
    for (member, result), oracle in zip(members, oracles, strict=True):
        items = member.parameter_names, result.values, result.estimate.standard_errors
        for name, value, error in zip(*items, strict=True):
            assert value == pytest.approx(oracle.estimates[name], abs=error / 10)
            assert error == pytest.approx(oracle.standard_errors[name], rel=0.06)
        log_likelihood = oracle.resident_log_likelihoods.sum()
        assert result.rank.difference == pytest.approx(log_likelihood - best, abs=1)
        assert result.estimate.statistics["log_likelihood"][0] == pytest.approx(
            log_likelihood, 1e-3
        )


def test_intervals_cover_and_resolved_ranks_are_right_with_noise():
    trips, scores, range_flags = generate_trips(), [], []
    catalog = create_catalog(trips)
    for seed in range(5):
        _, members = run_search({"a": catalog.format_text()}, trips, 3.0, seed)
        oracles = fit_oracles(catalog, members)
        totals = np.array([oracle.resident_log_likelihoods.sum() for oracle in oracles])
        ranks = np.array([result.rank.rank for _, result in members])
        is_clearly_better = totals[:, None] - totals > 0.02 * len(trips)
        assert is_clearly_better.any() and (ranks[:, None] < ranks)[is_clearly_better].all()
        for (member, result), oracle, total in zip(members, oracles, totals, strict=True):
            expected = [oracle.estimates[name] for name in member.parameter_names]
            scores += [*np.subtract(result.values, expected) / result.estimate.standard_errors]
            rank = result.rank
            range_flags.append(rank.best_rank <= np.sum(totals >= total) <= rank.worst_rank)
    assert np.mean(np.abs(scores) < 1.96) > 0.92
    assert np.std(scores) > 0.3
    assert np.mean(range_flags) > 0.92


def test_equal_models_have_unresolved_ranks():
    _, members = run_search({"a": MODEL_TEXT, "b": MODEL_TEXT}, generate_trips(), 3.0)
    assert [(x.rank.best_rank, x.rank.worst_rank) for _, x in members] == [(1, 2), (1, 2)]


def test_random_coefficients_and_nests_match_pooled_fits():
    trips = generate_trips(1000)
    choice = 'random.parameters.asc_bus = { distribution = "normal" }'
    text = OPTIONAL_TEXT + NEST_OPTION.replace('["drive", "bus"]', '["drive", "walk"]') + choice
    _, members = run_search({"a": text}, trips, offline_fraction=0)
    assert_members_match_pooled_fits(members, trips)


def test_distant_members_get_a_base_of_their_own():
    trips = generate_trips(1000, income_effect=-6)
    options = {name: OPTIONS[name] for name in ("rain", "income")}
    files = {"a": create_catalog(trips, options).format_text()}
    _, members = run_search(files, trips, offline_fraction=0)
    assert_members_match_pooled_fits(members, trips)


def test_all_members_use_the_trips_that_every_model_can():
    trips = generate_trips(1000).copy()
    trips.loc[::5, "rain"] = np.nan
    dry_text = MODEL_TEXT.replace(" + b_rain * (rain)", "").replace("b_rain = {}\n", "")
    mixed_text = dry_text.replace("asc_bus = {}", 'asc_bus = { distribution = "normal" }')
    _, members = run_search({"a": MODEL_TEXT, "b": mixed_text}, trips, offline_fraction=0)
    assert_members_match_pooled_fits(members, trips.dropna())
    for _, result in members:
        assert any("of the trips were left out" in text for text in result.estimate.warnings)


def test_member_keeps_its_own_bound():
    bounded_text = MODEL_TEXT.replace("b_rain = {}", "b_rain = { lower = -0.25 }")
    _, members = run_search({"a": bounded_text, "b": MODEL_TEXT}, generate_trips(1000))
    index = members[0][0].parameter_names.index("b_rain")
    bounded, free = (result for _, result in members)
    assert bounded.values[index] == pytest.approx(-0.25) and free.values[index] < -0.5
    assert bounded.estimate.warnings[0].startswith("at a bound: b_rain")
    assert (bounded.rank.rank, free.rank.rank) == (2, 1)


def test_underfunded_search_stops_early_and_names_an_epsilon():
    job, members = run_search({"a": OPTIONAL_TEXT}, generate_trips(1000), 0.2)
    assert not job.estimate.converged and job.spent_fraction < 0.15
    for _, result in members:
        assert result.rank is None and "needs an epsilon of about" in result.estimate.warnings[0]


def test_new_leader_rebuilds_the_same_search_from_the_steps():
    job, _ = run_search({"a": OPTIONAL_TEXT}, generate_trips(), 3.0)
    planner = create_planner(SearchTask({"a": OPTIONAL_TEXT}).resolve(None), job.context)
    remaining_units, incumbent = job.context.rho_units, b""
    for step in job.steps:
        assert planner.propose_query(remaining_units) == step.plan
        assert step.plan.candidates.startswith(incumbent)
        estimate, remaining_units = planner.record_result(step), step.remaining_rho_units
        incumbent = step.plan.get_candidates()[step.accepted_index].tobytes()
    assert estimate == job.estimate


def test_search_spends_what_its_precision_needs():
    trips = generate_trips()
    task = SearchTask({"a": create_catalog(trips).format_text()}, precision=1.5).resolve(None)
    job = run_job(task, convert_to_diaries(trips), 50.0, 0)
    fit = run_job(
        FitTask(task.unions[0].model_text, precision=1.5), convert_to_diaries(trips), 50.0, 0
    )
    members = list(zip(task.list_members(), decode_results(job.estimate.members), strict=True))
    assert job.estimate.converged and job.spent_fraction < 5 * fit.spent_fraction < 1
    ratios = []
    for (member, result), oracle in zip(
        members, fit_oracles(create_catalog(trips), members), strict=True
    ):
        errors = [oracle.standard_errors[name] for name in member.parameter_names]
        ratios.append(np.median(np.divide(result.estimate.standard_errors, errors)))
    assert 1.1 < np.median(ratios) < 1.65 and max(ratios) < 2


def test_weighted_members_match_pooled_fits():
    trips = generate_trips(1000).assign(weight=lambda trips: 1 + trips.resident_id % 4)
    text = f'weight = "weight"\nmax_weight = 4\n{OPTIONAL_TEXT}'
    _, members = run_search({"a": text}, trips, offline_fraction=0)
    assert_members_match_pooled_fits(members, trips)


def test_member_allows_for_the_extreme_residents_of_a_heavy_tailed_term():
    """Without the time, the few very long trips decide the coefficient of the squared distance."""
    generator, trips = np.random.default_rng(1), generate_trips(6000).copy()
    trips["km"] = generator.lognormal(0, 0.9, len(trips))
    utilities = [-0.3 * trips.km, -0.3 * trips.km - trips.cost_bus, 1 - np.sqrt(4 * trips.km)]
    trips["choice"] = np.argmax(utilities + generator.gumbel(size=(3, len(trips))), axis=0)
    terms = {
        "drive": {"b_km": "km"},
        "bus": {"asc_bus": "1", "b_km": "km", "b_cost": "cost_bus"},
        "walk": {"asc_walk": "1", "b_root": "km ** 0.5", "b_square": "km ** 2"},
    }
    options = {"root": {"with": ((), {}), "without": (("b_root",), {})}}
    files, scores = {"a": Catalog(Survey(trips, terms), options).format_text()}, []
    for seed in range(4):
        _, [_, (member, result)] = run_search(files, trips, 8.0, seed)
        if all(result.estimate.standard_errors):
            fraction = result.estimate.statistics["capped_resident_count"][0] / 6000
            model, diaries = parse_model(member.model_text), convert_to_diaries(trips)
            pooled = fit_pooled(model, diaries, capped_fraction=fraction, thread_count=1)
            scores.append((result.values - pooled.estimates) / result.estimate.standard_errors)
    assert len(scores) > 1 and np.abs(scores).max() < 3


def test_differences_of_distant_models_cover_at_a_small_budget():
    trips = generate_trips(6000, income_effect=-2)
    catalog, flags = create_catalog(trips), []
    for seed in range(4):
        _, members = run_search({"a": catalog.format_text()}, trips, 2.0, seed, offline_fraction=0)
        totals = [oracle.resident_log_likelihoods.sum() for oracle in fit_oracles(catalog, members)]
        ranks = [(result.rank, total) for (_, result), total in zip(members, totals, strict=True)]
        ranks = sorted((pair for pair in ranks if pair[0]), key=lambda pair: pair[0].rank)
        for rank, total in ranks[1:]:
            error = np.frombuffer(rank.difference_errors, "<f4")[0]
            flags.append(abs(rank.difference - (total - ranks[0][1])) <= 1.96 * error)
    assert len(flags) > 40 and np.mean(flags) > 0.85


def test_models_with_nonlinear_terms_are_fitted_one_by_one():
    trips = generate_trips(1000)
    text = OPTIONAL_TEXT.replace("[parameters]", "[parameters]\npower = {}")
    text = text.replace("b_time_bus * (time_bus)", "b_time_bus * boxcox(1 + time_bus, power)")
    _, members = run_search({"a": text, "b": MODEL_TEXT}, trips, offline_fraction=0)
    # A private fit's standard errors allow for the skew of a nonlinear term.
    assert_members_match_pooled_fits(members, trips, error_tolerance=0.6)
