"""Cross-nested and latent class logits, against an independent likelihood."""

import re
from dataclasses import replace

import msgspec
import numpy as np
import pytest
import scipy

from benchmarks.accuracy.harness import run_job
from benchmarks.cases.class_families import CLASS_FAMILIES
from choiceledger.client.derived.ratios import RatioError, compute_ratio
from choiceledger.dictionary.tasks import check_weight_level
from choiceledger.estimation.measurement.matrices import pack_triangle
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.estimation.search.classes import ClassShares, report_classes
from choiceledger.estimation.session import FitSession
from choiceledger.estimation.task import FitTask
from choiceledger.likelihood import create_likelihood
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.families.latent_class import find_mixture
from choiceledger.model.prediction import ChoicePredictor
from choiceledger.model.specification import ModelError, parse_model
from choiceledger.queries.records import Estimate, JobContext
from choiceledger.tasks.compare.family_nesting import find_family_restrictions

each_family = pytest.mark.parametrize("family", CLASS_FAMILIES.values(), ids=CLASS_FAMILIES)
BY_AGE, CROSSED = CLASS_FAMILIES["classes_by_age"], CLASS_FAMILIES["cross_nested"]


def score_candidates(model, diaries, candidates, **options):
    likelihood = create_likelihood(model, diaries, np.random.default_rng(0))
    rows = np.arange(diaries.resident_count)
    return likelihood.score_candidates(np.array(candidates), rows, **options)


@each_family
def test_distant_candidates_and_short_probes_match_the_oracle(family):
    diaries, step = family.generate_diaries([1, 3, 20, 70]), 1e-3
    probe = step * family.truth * np.random.default_rng(1).normal(size=len(family.truth))
    candidates = [0.5 * family.truth, family.truth, family.truth + probe, family.truth - probe]
    expected = np.transpose([family.compute_log_likelihoods(diaries, x) for x in candidates])
    result = score_candidates(family.model, diaries, candidates, anchors=[0, 1, 1, 1])
    actual = result.log_likelihoods[:, None] + result.differences
    np.testing.assert_allclose(actual, expected, atol=1e-4)
    for weights in np.array([0, 0, 1, -1]) / step, np.array([0, -2, 1, 1]) / step**2:
        np.testing.assert_allclose(actual @ weights, expected @ weights, rtol=0.01, atol=0.01)


@each_family
def test_predictions_match_the_oracle(family):
    diaries, parameters = family.generate_diaries([5] * 8), np.outer([1, 0.8], family.truth)
    predictor = ChoicePredictor(family.model, [{}])
    result = predictor.predict_trips(diaries, parameters, 2, np.random.default_rng(0))
    for index, values in enumerate(parameters):
        expected = family.compute_probabilities(values, diaries.columns)
        np.testing.assert_allclose(result.probabilities[0][:, index], expected, atol=1e-10)
        logsums = family.compute_class_probabilities(values, diaries.columns)[1]
        logsums *= family.compute_class_shares(values, diaries.columns["age"])
        np.testing.assert_allclose(result.average_draws(result.logsums[0])[index], logsums.sum(0))


@each_family
def test_pooled_fit_is_the_oracles_maximum_with_ordered_classes(family):
    diaries = family.generate_diaries([12] * 700)
    result = fit_pooled(family.model, diaries, thread_count=2)
    assert result.converged
    assert (np.abs(result.estimates - family.truth) < 3.5 * result.standard_errors).all()
    steps = 0.01 * np.linalg.cholesky(result.hessian_covariance).T
    above, below, [centre] = (
        np.array(
            [family.compute_log_likelihoods(diaries, result.estimates + x).sum() for x in rows]
        )
        for rows in (steps, -steps, [0])
    )
    assert result.log_likelihood == pytest.approx(centre, abs=1e-5)
    np.testing.assert_allclose((above - below) / 0.02, 0, atol=0.002)
    np.testing.assert_allclose((2 * centre - above - below) / 0.01**2, 1, atol=0.005)
    ages = diaries.columns["age"][diaries.offsets[:-1]]
    expected = family.compute_class_shares(result.estimates, ages).mean(axis=1)
    shares = [share for share, _ in result.class_shares.values()]
    np.testing.assert_allclose(shares or [1], expected)


@pytest.mark.parametrize("name", ["cross_nested", "classes_by_age", "class_without_time"])
def test_private_fit_recovers_the_generating_values_and_shares(name):
    family = CLASS_FAMILIES[name]
    diaries = family.generate_diaries([8] * 8000)
    result = run_job(FitTask(family.model_text), diaries, 8.0, 0)
    assert result.estimate.converged
    assert (np.abs(result.parameters - family.truth) < 4 * result.standard_errors).all()
    msgspec.msgpack.encode(result.estimate)
    rows = [row for table in result.estimate.tables for row in table.rows]
    assert [row.name for row in rows] == [f"class_share.{x}" for x in family.class_names]
    expected = family.compute_class_shares(family.truth, diaries.columns["age"]).mean(axis=1)
    for row, share in zip(rows, expected, strict=False):
        assert abs(row.value - share) < 4 * row.standard_error < 0.08


@pytest.mark.parametrize("name", ["cross_nested", "two_classes"])
def test_constants_of_a_fit_without_noise_are_those_of_the_oracles_maximum(name):
    family = CLASS_FAMILIES[name]
    diaries = family.generate_diaries([8] * 8000)
    task = FitTask(family.model_text)
    result = run_job(task, diaries, 4.0, 0, offline_fraction=0, adds_noise=False)

    def compute_loss(steps):
        parameters = result.parameters + steps * result.standard_errors
        return -family.compute_log_likelihoods(diaries, parameters).sum()

    errors = scipy.optimize.minimize(compute_loss, 0 * family.truth, tol=0.01).x
    assert np.abs(errors[:3]).max() < 0.15
    assert np.abs(errors).max() < 0.5


def test_class_that_the_diaries_lack_leaves_no_interval_for_a_share():
    family = CLASS_FAMILIES["three_classes"]
    diaries = CLASS_FAMILIES["two_classes"].generate_diaries([8] * 8000)
    estimate = run_job(FitTask(family.model_text), diaries, 4.0, 0).estimate
    assert (estimate.converged, estimate.standard_errors[-2:], estimate.tables) == (
        False,
        (None,) * 2,
        (),
    )
    result = fit_pooled(family.model, diaries.select_residents(np.arange(400)), thread_count=2)
    assert not result.converged
    assert np.isnan([error for _, error in result.class_shares.values()]).all()


def test_undetermined_share_leaves_no_interval_for_a_coefficient_of_a_class():
    family = CLASS_FAMILIES["two_classes"]
    session = FitSession(family.model, JobContext(0, 10**9, 8000, 1.3), family.truth)
    covariance = np.diag([1e-8] * 7 + [np.nan])
    estimate = Estimate(1.0, False, (1e-4,) * 7 + (None,), pack_triangle(covariance))
    shares = ClassShares(family.truth, np.full(2, 0.5), np.zeros((2, 8)), 0.0)
    reported = report_classes(session, shares, estimate)
    assert reported.standard_errors == (1e-4,) * 3 + (None,) * 5
    assert "b_cost.b (they move with a class's parameter" in reported.warnings[0]


def test_relabeled_classes_have_equal_likelihoods_and_one_order():
    family = CLASS_FAMILIES["three_classes"]
    mixture, diaries = find_mixture(family.model), family.generate_diaries([6] * 5)
    relabelings, is_exact = mixture.list_relabelings(family.truth)
    assert is_exact.all()
    assert len(np.unique(relabelings.round(6), axis=0)) == 6
    expected = family.compute_log_likelihoods(diaries, family.truth)
    for values in relabelings:
        np.testing.assert_allclose(family.compute_log_likelihoods(diaries, values), expected)
        ordered, jacobian = mixture.order_classes(values, 0 * values, np.ones(len(values)))
        np.testing.assert_allclose([ordered, jacobian @ values], [family.truth] * 2, atol=1e-12)


def test_given_starts_keep_their_labels():
    text = BY_AGE.model_text.replace(
        'b_time = { distribution = "discrete" }',
        'b_time = { distribution = "discrete", classes = { a.start = -0.01, b.start = -0.2 } }',
    )
    result = fit_pooled(parse_model(text), BY_AGE.generate_diaries([12] * 500), thread_count=1)
    estimates = dict(zip(result.parameter_names, result.estimates, strict=True))
    assert estimates["b_time.b"] < -0.08 < -0.04 < estimates["b_time.a"]


def test_missing_membership_attribute_makes_a_trip_unusable():
    diaries = BY_AGE.generate_diaries([4, 4])
    expected = BY_AGE.compute_log_likelihoods(
        replace(diaries, offsets=np.array([0, 1, 4, 8])), BY_AGE.truth
    )
    diaries.columns["age"][[0, 4, 5, 6, 7]] = np.nan
    result = score_candidates(BY_AGE.model, diaries, [BY_AGE.truth])
    np.testing.assert_allclose(result.log_likelihoods, [expected[1], 0], atol=1e-5)


def test_membership_that_may_vary_within_a_diary_is_refused():
    diaries = BY_AGE.generate_diaries([4, 4])
    diaries.columns["age"][0] += 1
    with pytest.raises(ModelError, match="membership reads age, which differs"):
        fit_pooled(BY_AGE.model, diaries, thread_count=1)
    with pytest.raises(ModelError, match="per_resident = true"):
        check_weight_level(BY_AGE.model_text, None)


def test_value_of_time_is_that_of_a_named_class():
    arguments = BY_AGE.model, BY_AGE.truth, 1e-8 * np.eye(len(BY_AGE.truth))
    ratio = compute_ratio(*arguments, ("b_time.a", "b_cost.a"), 60, "median", 0.95)
    assert ratio.lower < ratio.estimate == pytest.approx(30) and ratio.estimate < ratio.upper
    with pytest.raises(RatioError, match=r"differs by class; name one, as in b_time\.a"):
        compute_ratio(*arguments, ("b_time", "b_cost.a"), 60, "median", 0.95)


def test_only_a_model_with_the_same_classes_and_nests_is_a_restriction():
    matrix, targets = find_family_restrictions(
        CLASS_FAMILIES["two_classes"].model, BY_AGE.model, BY_AGE.truth
    )
    assert (matrix @ BY_AGE.truth).tolist() == [BY_AGE.values["g_b"]] and targets == [0]
    larger = CLASS_FAMILIES["cross_nested_classes"]
    assert find_family_restrictions(CROSSED.model, larger.model, larger.truth) is None


@pytest.mark.parametrize(
    ("family", "old", "new", "message"),
    [
        (CROSSED, 'allocations = { bus = "alpha" }', "", "unless 'allocations' divides"),
        (CROSSED, "{ bus =", "{ rail =", "'rail' has an allocation, but is not in it"),
        (CROSSED, "{ bus =", "{ car =", "exactly 0 of them must list it"),
        (CROSSED, '"alpha" }', '"beta" }', r"list 'beta' in \[parameters\]"),
        (CROSSED, '"alpha" }', '"theta_road" }', "both an allocation and a nest's parameter"),
        (CROSSED, "alpha = {  }", "alpha = { start = 1.5 }", r"outside \[0.01, 0.99\]"),
        (CROSSED, "b_time = {  }", 'b_time.distribution = "discrete"', "requires a table"),
        (BY_AGE, "[classes.a]", '[classes.a]\nmembership = "c_b"', "c_b is not identified"),
        (BY_AGE, "[classes.a]", "", "2 to 6 classes"),
        (BY_AGE, "g_b * age", "b_cost * age", "'b_cost' of a membership has a second use"),
        (BY_AGE, "g_b * age", "g_b * c_b", "membership of 'b'"),
        (BY_AGE, '"discrete" }', '"discrete", classes.c = {} }', "unknown class 'c'"),
        (BY_AGE, '"discrete" }', '"normal" }', "no distribution but 'discrete'"),
        (BY_AGE, 'distribution = "discrete"', "", "the classes are equal"),
    ],
)
def test_invalid_model_is_refused_with_its_cause(family, old, new, message):
    assert old in family.model_text
    with pytest.raises(ModelError, match=message):
        parse_model(family.model_text.replace(old, new))


@pytest.mark.parametrize("is_nested", [False, True])
def test_32_alternatives_match_a_direct_computation(is_nested):
    generator, indexes = np.random.default_rng(0), range(32)
    times, choices = generator.uniform(0, 40, (32, 30)), generator.integers(32, size=30)
    text = 'choice = "choice"\nparameters.b = {}\n'
    text += "".join(f'alternatives.{j}.utility = "b * x{j}"\n' for j in indexes)
    if is_nested:
        text += 'parameters.t.fixed = 1\nnests.n = { parameter = "t", alternatives = [0, 31] }'
    columns = {f"x{j}": times[j] for j in indexes} | {"choice": 1.0 * choices}
    values = np.array([-0.1, -0.101, 3.0])
    result = score_candidates(
        parse_model(text), Diaries(np.array([0, 30]), columns), values[:, None], anchors=[0] * 3
    )
    utilities = values[:, None, None] * times
    expected = utilities[:, choices, range(30)] - np.logaddexp.reduce(utilities, axis=1)
    np.testing.assert_allclose(
        result.log_likelihoods + result.differences[0], expected.sum(1), 1e-5
    )


def test_fit_of_classes_that_cannot_be_separated_stops_early():
    """Noise postpones about one stop in six to the end of the search."""
    counts = []
    for name, source_name, values in [
        ("three_classes", "two_classes", {}),
        ("two_classes", "two_classes", {"b_time.a": -0.04, "b_cost.a": -0.6}),
        ("two_classes", "two_classes", {"c_b": -6}),
        ("class_without_time", "class_without_time", {"c_b": 9}),
    ]:
        source, task = CLASS_FAMILIES[source_name], FitTask(CLASS_FAMILIES[name].model_text)
        source = replace(source, generating_values=source.generating_values | values)
        diaries = source.generate_diaries([8] * 8000)
        results = [run_job(task, diaries, 4.0, seed) for seed in range(6)]
        warnings = [x.estimate.warnings[0] for x in results if x.spent_fraction < 0.1]
        assert all(re.search(r"told apart: fit fewer .* [\d,]+ residents", x) for x in warnings)
        counts.append(len(warnings))
    assert min(counts) >= 3
    assert sum(counts) >= 17, counts


def test_stopped_fit_names_a_least_epsilon_and_converges_well_above_it():
    values = {"b_time.a": -0.1, "b_time.b": -0.06, "b_cost.a": -0.25, "b_cost.b": -0.4, "c_b": -0.8}
    family = replace(CLASS_FAMILIES["two_classes"], generating_values=values)
    diaries, task = family.generate_diaries([8] * 20_000), FitTask(family.model_text)
    warnings = (run_job(task, diaries, 0.4, seed).estimate.warnings for seed in range(8))
    matches = (re.search(r"residents or an epsilon of ([\d.]+)", x[0]) for x in warnings if x)
    epsilon = float(next(filter(None, matches))[1])
    assert 0.4 < epsilon < 8
    assert any(run_job(task, diaries, 4 * epsilon, seed).estimate.converged for seed in range(3))
