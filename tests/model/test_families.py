"""The generic evaluator, the pooled fit and predictions, against an independent likelihood."""

import platform
import re
from dataclasses import replace

import numpy as np
import pytest
from llvmlite import binding

from benchmarks.cases.class_families import CLASS_FAMILIES
from benchmarks.cases.families import FAMILIES
from benchmarks.cases.oracle import Problem, Taste
from benchmarks.cases.surveys import SURVEY_MODELS
from benchmarks.compute.family_queries import MODELS, choose_centre, load_diaries
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.likelihood import create_likelihood
from choiceledger.likelihood.generic.compiler import Program, create_target_machine
from choiceledger.likelihood.generic.evaluator import GenericLikelihood
from choiceledger.likelihood.generic.pairs import find_pairs
from choiceledger.likelihood.generic.posteriors import create_posteriors
from choiceledger.likelihood.generic.programs import build_factor_program, build_programs
from choiceledger.model.data.design import build_design
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.prediction import ChoicePredictor
from choiceledger.model.specification import ModelError, parse_model

RUN_COLUMNS = Program.run_columns
_SCALAR_UTILITIES = "x", "y", "0", "a * log(b + z)"
each_family = pytest.mark.parametrize("family", FAMILIES.values(), ids=FAMILIES)


def score_candidates(model, diaries, candidates, **options):
    likelihood = create_likelihood(model, diaries, np.random.default_rng(0))
    rows = np.arange(diaries.resident_count)
    return likelihood.score_candidates(np.array(candidates), rows, **options)


@each_family
def test_distant_candidates_match_the_oracle(family):
    diaries = family.generate_diaries([1, 3, 20, 70])
    candidates = [family.truth, 0.5 * family.truth, 1.3 * family.truth]
    expected = np.transpose([family.compute_log_likelihoods(diaries, x) for x in candidates])
    result = score_candidates(family.model, diaries, candidates, draw_count=512)
    tolerance = 0.003 if family.model.random_coefficients else 1e-10
    np.testing.assert_allclose(result.log_likelihoods, expected[:, 0], atol=tolerance, rtol=0)
    np.testing.assert_allclose(result.differences, expected - expected[:, :1], atol=tolerance)


@each_family
def test_short_probes_give_the_oracles_first_and_second_differences(family):
    diaries, step = family.generate_diaries([2, 10, 130]), 1e-4
    probe = step * family.truth * np.random.default_rng(1).normal(size=len(family.truth))
    candidates = [family.truth, family.truth + probe, family.truth - probe]
    expected = np.transpose([family.compute_log_likelihoods(diaries, x) for x in candidates])
    result = score_candidates(
        family.model,
        # Second differences use a subsample of the draws, so they are averaged over copies.
        diaries.select_residents(np.tile(np.arange(3), 64)),
        [0.5 * family.truth, *candidates],
        anchors=[0, 1, 1, 1],
        draw_count=512,
    )
    first, second = np.array([0, 1, -1]) / step, np.array([-2, 1, 1]) / step**2
    copies = result.differences[:, 1:].reshape(-1, 3, 3)
    for values in copies:
        np.testing.assert_allclose(values @ first, expected @ first, rtol=0.01, atol=0.01)
    actual = copies.mean(axis=0) @ second
    np.testing.assert_allclose(actual, expected @ second, rtol=0.01, atol=0.01)


@each_family
def test_pooled_fit_recovers_the_generating_values(family):
    result = fit_pooled(family.model, family.generate_diaries([25] * 400), thread_count=2)
    assert result.converged
    assert (np.abs(result.estimates - family.truth) < 3.5 * result.standard_errors).all()
    np.testing.assert_allclose(result.standard_errors, result.hessian_standard_errors, rtol=0.2)


@each_family
def test_predictions_match_the_oracle(family):
    diaries, generator = family.generate_diaries([40]), np.random.default_rng(0)
    normals = generator.normal(size=(2, 40_000, 1))
    shares, logsums = family.compute_probabilities(family.truth, diaries.columns, *normals)
    predictor = ChoicePredictor(family.model, [{}])
    result = predictor.predict_trips(diaries, family.truth[np.newaxis], 40_000, generator)
    tolerance = 0.005 if family.model.random_coefficients else 1e-10
    assert result.is_defined.all()
    np.testing.assert_allclose(result.probabilities[0, :, 0], shares.mean(axis=1), atol=tolerance)
    np.testing.assert_allclose(result.logsums[0][0].mean(0), logsums.mean(0), atol=6 * tolerance)


def test_swissmetro_nested_logit_has_the_published_log_likelihood():
    survey = SURVEY_MODELS["S1"]
    nest = '[parameters.theta]\n[nests.old]\nparameter = "theta"\nalternatives = ["Train", "car"]'
    result = fit_pooled(parse_model(survey.text + nest), survey.read_diaries(), thread_count=1)
    assert result.converged
    assert result.log_likelihood == pytest.approx(-5236.900, abs=5e-4)


def parse_binary_model(utility, parameters="a = {}, b = {}"):
    return parse_model(
        f'choice = "available_bus"\nparameters = {{ {parameters} }}\n'
        f'alternatives = {{ 0.utility = "0", 1.utility = "{utility}" }}'.replace("X", "cost_walk")
    )


@pytest.mark.parametrize(
    ("utility", "function"),
    [
        ("a * X ** b", lambda a, b, x: a * x**b * (x > 0)),
        (
            "a * boxcox(1 + X, b)",
            lambda a, b, x: a * np.expm1((b or 1e-99) * np.log1p(x)) / (b or 1e-99),
        ),
        ("X / (a + b * X) - 2", lambda a, b, x: x / (a + b * x) - 2),
        ("log(a + X) * exp(-b)", lambda a, b, x: np.log(a + x) * np.exp(-b)),
        ("(b - X) ** 2 / sqrt(a + X)", lambda a, b, x: (b - x) ** 2 / np.sqrt(a + x)),
        ("(b - X) ** 3 / (a + X) ** 2.5", lambda a, b, x: (b - x) ** 3 / (a + x) ** 2.5),
    ],
)
def test_nonlinear_functions_match_numpy(utility, function):
    diaries = FAMILIES["nested"].generate_diaries([50])
    diaries.columns["cost_walk"][0] = 0
    candidates = [[0.7, exponent] for exponent in (0.0, 1e-9, 0.004, 0.8)]
    result = score_candidates(parse_binary_model(utility), diaries, candidates)
    utilities = np.array([function(*item, diaries.columns["cost_walk"]) for item in candidates])
    expected = -np.logaddexp(0, (1 - 2 * diaries.columns["available_bus"]) * utilities).sum(axis=1)
    np.testing.assert_allclose(result.log_likelihoods + result.differences[0], expected, rtol=1e-11)


@pytest.mark.parametrize(
    "utility",
    [
        "a * boxcox(1 + X, b - 0.3)",
        "a * X ** b",
        "X / (a + b * X) - 2",
        "log(a * X) * exp(-b)",
        "(b - X) ** 3 / sqrt(a * X)",
    ],
)
def test_gradient_program_matches_differences_despite_undefined_unavailable_terms(utility):
    family = replace(
        FAMILIES["two_level_nested"],
        generating_values={"a.mu": 0.1, "a.sigma": 0.2, "b": 0.3, "theta": 0.6, "theta_outer": 0.7},
        tables={"a": '{ distribution = "lognormal" }'},
        utility=utility.replace("X", "cost_{0}"),
    )
    diaries = FAMILIES["nested"].generate_diaries([0, 5, 19])
    diaries.columns["choice"][0] = np.nan
    design = build_design(family.model, diaries)
    posteriors, points = create_posteriors(family.model, design), np.full((3, 1, 1), 0.4)
    values = posteriors.differentiate_densities(family.truth, points)[..., 0]
    steps = 1e-6 * np.eye(1 + len(family.truth))
    above, below = (
        posteriors.evaluate_densities(family.truth + x[:, 1:], (points + x[:, 0])[:, None])[:, 0]
        for x in (steps, -steps)
    )
    assert np.isfinite(values).all()
    np.testing.assert_allclose(values[:, 1:], (above - below) / 2e-6, rtol=1e-6, atol=1e-6)


def test_probes_of_a_mixed_box_cox_model_agree_with_their_anchor():
    """The anchor's program is differentiable, and has another formula than the probes'."""
    family = replace(
        FAMILIES["box_cox"],
        generating_values={"b_cost": -0.4, "b_time.mean": -0.3, "b_time.sd": 0.1, "power": 0.4},
        tables={"b_time": '{ distribution = "normal" }'},
    )
    diaries = family.generate_diaries([3, 130])
    for power in (0.0, 1e-9, 0.003, 0.4, -2.0):
        candidates = [np.append(family.truth[:-1], power)] * 2
        result = score_candidates(family.model, diaries, candidates, anchors=[0, 0])
        np.testing.assert_allclose(result.differences, 0, atol=1e-8)


def test_retained_lattice_removes_the_bias_of_few_draws():
    family = FAMILIES["correlated"]
    diaries, copy_count = family.generate_diaries([130]), 4000
    candidates = np.array([family.truth, 1.001 * family.truth, 0.999 * family.truth])
    expected = [family.compute_log_likelihoods(diaries, x)[0] for x in candidates]
    copies = diaries.select_residents(np.zeros(copy_count, np.int64))
    likelihood = create_likelihood(family.model, copies, np.random.default_rng(0))
    for _ in range(6):
        result = likelihood.score_candidates(candidates, np.arange(copy_count), anchors=[0] * 3)
    errors = result.differences[:, 1:] - np.subtract(expected[1:], expected[0])
    for values in (errors @ [1, -1], errors @ [1, 1]):
        assert abs(values.mean()) < 4 * values.std() / copy_count**0.5


def test_undefined_utility_gives_a_large_loss_on_a_node_and_an_error_in_a_pooled_fit():
    model, diaries = (
        parse_binary_model("b * log(a + X)"),
        FAMILIES["nested"].generate_diaries([9, 9]),
    )
    diaries.columns["cost_walk"][0] = -5
    result = score_candidates(model, diaries, [[1, 1], [9, 1]])
    assert (result.differences[:, 1] > 1e5).tolist() == [True, False]
    assert (result.log_likelihoods < -1e5).tolist() == [True, False]
    with pytest.raises(ModelError, match="undefined at the starting values; set 'start' for a, b"):
        fit_pooled(model, diaries, thread_count=1)


def test_nest_parameter_stays_in_its_range():
    family = FAMILIES["nested"]
    family = replace(family, generating_values=family.generating_values | {"theta": 1.5})
    result = fit_pooled(family.model, family.generate_diaries([20] * 500), thread_count=1)
    assert (result.converged, result.bounded_names, result.estimates[-1]) == (True, ("theta",), 1)


def test_candidates_without_a_variance_are_exact_beside_integrated_ones():
    family = FAMILIES["nested_mixed"]
    diaries = family.generate_diaries([2, 30])
    fixed = family.truth * [not item.is_standard_deviation for item in family.model.parameters]
    candidates = [fixed, family.truth, 0.5 * fixed, 1.001 * family.truth]
    expected = np.transpose([family.compute_log_likelihoods(diaries, x) for x in candidates])
    result = score_candidates(
        family.model, diaries, candidates, draw_count=512, anchors=[0, 1, 2, 1]
    )
    errors = np.abs(result.log_likelihoods[:, np.newaxis] + result.differences - expected)
    assert (errors < [1e-9, 0.003, 1e-9, 0.003]).all()


def create_hessian_candidates(centre, scales, step=1e-3, curvature=0.0):
    """Return an incumbent, centre, its axes and their sums, along axes with that curvature."""
    axes = np.linalg.qr(np.random.default_rng(2).normal(size=(len(centre),) * 2))[0]
    offsets = step * np.vstack(
        [axes, axes[np.array(np.tril_indices(len(axes)))].sum(axis=0), -axes]
    )
    return np.vstack([1.001 * centre, centre, centre + scales * (offsets + curvature * offsets**2)])


@pytest.mark.parametrize("curvature", [0, 10, 1000])
@pytest.mark.parametrize("name", ["nested", "weighted_logit", "correlated_mixed", "box_cox_mixed"])
def test_interpolated_pairs_equal_evaluated_ones(name, curvature, monkeypatch):
    monkeypatch.setattr("choiceledger.likelihood.generic.pairs.INTERPOLATES_PAIRS", True)
    model, diaries = parse_model(MODELS[name]), load_diaries(4)
    diaries = replace(diaries, offsets=np.array([0, 1, 7, 47, diaries.trip_count]))
    centre, size = choose_centre(model), len(model.parameters)
    candidates = create_hessian_candidates(centre, 0.2, 1e-3, curvature)
    # Out of order, the pairs are not recognized. The draws are the same.
    order = np.r_[0, 1, len(candidates) - 1 : 1 : -1]
    actual, expected = (
        score_candidates(model, diaries, x, anchors=[1] * len(x)).differences
        for x in (candidates, candidates[order])
    )
    rows, columns = 2 + np.array(np.tril_indices(size))
    expected, indexes = expected[:, order], 2 + size + np.arange(len(rows))
    entries = expected[:, indexes] - expected[:, rows] - expected[:, columns] + expected[:, 1:2]
    errors = np.abs(actual - expected).max(axis=1) / np.abs(entries).max(axis=1)
    assert errors.max() < 1e-3
    pairs = find_pairs(centre, (candidates - centre).T, 2)
    assert len(pairs.doubled) == (size if curvature < 1000 else 0)


def test_every_probe_of_a_hessian_is_evaluated_by_default():
    centre = choose_centre(parse_model(MODELS["nested"]))
    candidates = create_hessian_candidates(centre, 0.2, 1e-3, 0)
    assert len(find_pairs(centre, (candidates - centre).T, 2).evaluated) == len(candidates)


@pytest.mark.parametrize("distribution", ["normal", "lognormal"])
def test_second_difference_of_a_very_long_diary_has_little_simulation_noise(distribution):
    problem = Problem([Taste(-0.6), Taste(-0.7, 0.5, distribution)], [3000] * 8)
    likelihood = GenericLikelihood(problem.model, problem.diaries, np.random.default_rng(0))
    candidates = problem.truth + np.outer([0, 1e-3, 2e-3], [0, 0, 0.5])
    differences = [
        likelihood.score_candidates(candidates, np.arange(8), 8, [0] * 3).differences
        for _ in range(10)
    ]
    # Along this step, the mean second derivative is -2.
    assert np.std(differences @ np.array([1, -2, 1]) / 1e-6, axis=0).mean() < 0.1


def record_calls(diaries, monkeypatch):
    model, calls = parse_model(MODELS["wtp_mixed"]), []

    def record_call(*arguments):
        calls.append(arguments)
        return RUN_COLUMNS(*arguments)

    monkeypatch.setattr(Program, "run_columns", record_call)
    centre = choose_centre(model)
    wide = np.where(np.equal(model.parameter_names, "b_cost.sigma"), 2, centre)
    candidates = [wide, 1.001 * wide, *create_hessian_candidates(centre, 0.2)]
    anchors = [0, 0, 2] + [3] * (len(candidates) - 3)
    return calls, score_candidates(model, diaries, candidates, anchors=anchors)


@pytest.mark.parametrize("value", [np.nan, 1e14, 1e-310, 0.0])
@pytest.mark.parametrize("column", ["choice", "available_walk", "time_walk"])
def test_one_diarys_values_change_neither_the_work_nor_another_result(column, value, monkeypatch):
    columns, records = {x: y[:43] for x, y in load_diaries(1).columns.items()}, []
    for _ in range(2):
        calls, result = record_calls(Diaries(np.array([0, 3, 43]), columns), monkeypatch)
        work = [(x[0], x[-1].tolist(), [*map(np.shape, x)]) for x in calls]
        records.append((work, result.log_likelihoods[0], result.differences[0].tolist()))
        columns[column] = np.where(np.arange(43) < 3, columns[column], value)
    assert records[0] == records[1]


@pytest.mark.skipif(platform.machine().lower() not in ("x86_64", "amd64"), reason="x86 only")
@pytest.mark.parametrize("processor", ["host", "haswell", "x86-64"])
def test_machine_code_neither_branches_on_a_float_nor_calls_a_library(processor):
    machine = create_target_machine()
    if processor != "host":
        machine = binding.Target.from_default_triple().create_target_machine(processor, opt=1)
    # Utilities without a parameter are equal in all lanes, so their operations could be scalar.
    texts = [f'alternatives.{x} = {{ utility = "{y}" }}' for x, y in enumerate(_SCALAR_UTILITIES)]
    scalar_model = parse_model("\n".join(['choice = "c"\nparameters = { a = {}, b = {} }', *texts]))
    models = [
        scalar_model,
        *(x.model for x in (*FAMILIES.values(), CLASS_FAMILIES["cross_nested"])),
    ]
    for program in [build_factor_program(3), *(x for y in models for x in build_programs(y))]:
        code = machine.emit_assembly(binding.parse_assembly(program.source))
        assert re.search(r"mulpd|fmadd\d+pd", code)
        # Every way from a vector register to the flags, an integer register or a routine.
        pattern = r"\t(?:v?u?comis|v?ptest|vtestp|k(?:or)?test|v?p?movmsk|v?cvtt?[sp]d2|call).*"
        assert not re.findall(rf"{pattern}|.*%(?:[xyz]mm|k)\d+, %[er]\w+$", code, re.MULTILINE)


def test_largest_model_compiles_to_the_value_of_a_direct_computation():
    size, generator = 128, np.random.default_rng(0)
    values, coefficients = generator.normal(size=(size, 5)), generator.normal(size=size) / 10
    text = 'choice = "choice"\nweight = "weight"\n' + "".join(
        f"parameters.b{k} = {{}}\n" for k in range(size)
    )
    indexes = (3 * np.arange(32)[:, np.newaxis] + np.arange(60)) % size
    for j, row in enumerate(indexes):
        text += (
            f'alternatives.{j}.utility = "{" + ".join(f"b{k} * x{(k + j) % size}" for k in row)}"\n'
        )
    columns = {f"x{k}": x for k, x in enumerate(values)} | {
        "choice": np.zeros(5),
        "weight": np.ones(5),
    }
    result = score_candidates(parse_model(text), Diaries(np.array([0, 5]), columns), [coefficients])
    utilities = np.array([coefficients[x] @ values[(x + j) % size] for j, x in enumerate(indexes)])
    assert result.log_likelihoods == pytest.approx(
        np.sum(utilities[0] - np.logaddexp.reduce(utilities))
    )
