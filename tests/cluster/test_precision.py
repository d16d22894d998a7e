"""Fits that ask for a precision, and their extensions, through the command line and Python."""

import numpy as np
import pytest

from choiceledger.client.errors import ApiError
from tests.cluster.harness import get_error_line
from tests.cluster.population import MODEL_TEXT, PURPOSE, TRUE_VALUES, format_resident_id

CAP = {"purpose": PURPOSE, "epsilon": 50.0}


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster()


@pytest.fixture(scope="module")
def model_path(tmp_path_factory):
    (path := tmp_path_factory.mktemp("precision") / "model.toml").write_text(MODEL_TEXT)
    return path


@pytest.fixture(scope="module")
def base(cluster):
    return cluster.client.fit(MODEL_TEXT, precision=1.5, job_id="base", **CAP).job


def assert_near_truth(parameters):
    for name, item in parameters.items():
        assert item["estimate"] == pytest.approx(TRUE_VALUES[name], abs=4 * item["standard_error"])


def test_fit_spends_a_small_part_of_its_cap(cluster, base):
    assert base.converged and base.statistics["precision"].value < 1.6
    plan = cluster.client.plan(MODEL_TEXT, precision=1.5, **CAP)
    assert plan.rho / 2 < base.rho_spent and base.epsilon_spent < 25
    assert plan.cap_epsilon == base.epsilon == 50
    allowance = plan.remaining_allowances[0]
    assert allowance.fit_count == int(allowance.rho / plan.rho)


def test_default_cap_refuses_at_no_charge_until_the_consortium_raises_it(cluster, model_path):
    arguments = model_path, "--purpose", PURPOSE
    job_count = len(cluster.client.list_jobs())
    result = cluster.run_command("fit", *arguments, "--precision", 1.2)
    assert "precision 1.2 needs an epsilon of at least" in get_error_line(result)
    assert len(cluster.client.list_jobs()) == job_count
    text = cluster.run_command("plan", *arguments, "--precision", 1.2).stdout
    assert "the cap is 1.5" in text and "such fits" in text
    cluster.run_json("consortium", "limits", "--default-cap", 40)
    job = cluster.run_json("fit", *arguments)
    assert job["converged"] and job["epsilon"] == 40 and job["epsilon_spent"] < 25
    assert_near_truth(job["parameters"])


def test_extension_counts_the_sums_of_its_base_after_a_revocation(cluster, base):
    cluster.run_json("consent", "revoke", format_resident_id(5))
    job = cluster.run_json("job", "extend", "base", "--precision", 1.15, "--epsilon", 50)
    assert job["converged"] and job["job_id"] != "base" and job["step"] < base.step
    assert job["statistics"]["precision"]["value"] < 1.21
    assert job["statistics"]["reused_rho"]["value"] == pytest.approx(base.rho_spent)
    assert job["cohort_size"] == base.cohort_size - 1
    assert_near_truth(job["parameters"])
    fixed = cluster.client.extend(job["job_id"], epsilon=3.0).job
    assert fixed.converged and fixed.epsilon_spent <= 3
    expected_rho = base.rho_spent + job["rho_spent"]
    assert fixed.statistics["reused_rho"].value == pytest.approx(expected_rho)
    cluster.run_json("audit", "verify", cluster.export_ledger())


def test_start_from_reuses_sums_only_for_the_same_model_and_sample(cluster, base):
    def fit_from_base(text):
        return cluster.client.fit(text, start_from="base", precision=1.6, **CAP).job

    same = fit_from_base(f"# A comment.\n{MODEL_TEXT}")
    assert same.converged and "reused_rho" in same.statistics
    other = fit_from_base(f'filter = "time_drive > -1000"\n{MODEL_TEXT}')
    assert "reused_rho" not in other.statistics
    with pytest.raises(ApiError, match="another purpose, institution or sample"):
        cluster.client.extend("base", sample="holdout", epsilon=5.0)


def test_fit_without_a_record_is_not_silently_paid_for_again(cluster):
    text = MODEL_TEXT.replace("b_cost = {}", "b_cost = {}\nexponent = { start = 1 }")
    text = text.replace("b_time * time_drive", "b_time * abs(time_drive) ** exponent")
    fit = cluster.client.fit(text, purpose=PURPOSE, epsilon=200.0)
    with pytest.raises(ApiError, match="cannot be extended, because"):
        cluster.client.extend(fit, epsilon=5.0)


def test_only_model_of_a_search_is_extended_as_an_ordinary_fit(cluster):
    search = cluster.client.search({"only": MODEL_TEXT}, purpose=PURPOSE, epsilon=20.0)
    fit = cluster.client.extend(search.get_fit("only"), epsilon=5.0)
    assert fit.converged and fit.statistics["reused_rho"].value > 0.8 * search.job.rho_spent


@pytest.mark.parametrize("precision", [1.0, 0.5, np.nan, np.inf])
def test_impossible_precision_is_refused(cluster, model_path, precision):
    result = cluster.run_command("fit", model_path, "--purpose", PURPOSE, "--precision", precision)
    assert f"precision={precision} is outside [1.01, 100]" in get_error_line(result)


def test_analysis_and_fixed_iterations_need_an_epsilon(cluster, base):
    with pytest.raises(ApiError, match="needs an epsilon"):
        cluster.client.validate("base", purpose=PURPOSE)
    with pytest.raises(ApiError, match="need --epsilon without --precision"):
        cluster.client.fit(MODEL_TEXT, purpose=PURPOSE, iterations=50)
