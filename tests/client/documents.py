"""Job documents for tests that need no cluster."""

import numpy as np

from choiceledger.api.jobs import JobDetails, JobStatus, ParameterEstimate, Statistic
from choiceledger.client.results import FitResult
from choiceledger.consensus.entries import Member
from choiceledger.model.specification import parse_model

NORMAL = '{ distribution = "normal" }'
LOGNORMAL = '{ distribution = "negative_lognormal" }'
CORRELATED_MOMENTS = [-0.9, -0.4], [[0.64, 0.24], [0.24, 0.25]]


def create_model_text(b_time="{}", b_cost="{}"):
    return f"""
        choice = "choice"
        parameters = {{ asc = {{}}, b_time = {b_time}, b_cost = {b_cost} }}
        alternatives.drive.utility = "b_time * time_drive + b_cost * cost_drive"
        alternatives.bus.utility = "asc + b_time * time_bus + b_cost * cost_bus"
    """


def create_details(model_text, estimates, standard_errors, correlations=None, **overrides):
    """A finished fit. A standard error of None marks an unidentified parameter."""
    names = parse_model(model_text).parameter_names
    scales = np.array([error or 1e3 for error in standard_errors])
    covariance = np.outer(scales, scales) * (
        np.eye(len(names)) if correlations is None else correlations
    )
    fields = {
        "job_id": "job",
        "kind": "fit",
        "name": "",
        "purpose": "planning",
        "state": "finished",
        "reason": "",
        "step": 3,
        "progress": 1.0,
        "converged": True,
        "submitted_at_ms": 0,
        "wall_seconds": 1.0,
        "epsilon": 1.0,
        "delta": 1e-7,
        "sample": "all",
        "rho_spent": 0.02,
        "commit_index": 9,
        "step_hash": "ab" * 32,
        "epsilon_spent": 1.0,
        "cohort_size": 1000,
        "participation": 0.97,
        "refused_count": 2,
        "parameters": {
            name: ParameterEstimate(estimate, error)
            for name, estimate, error in zip(names, estimates, standard_errors, strict=True)
        },
        "statistics": {"log_likelihood": Statistic(-12345.6, 80.0)},
        "warnings": (),
    }
    return JobDetails(
        JobStatus(**fields | overrides),
        model_text,
        covariance.tolist(),
        "researcher-0",
        "university",
    )


def create_result(estimates, standard_errors, b_time="{}", b_cost="{}", **options):
    text = create_model_text(b_time, b_cost)
    return FitResult(create_details(text, estimates, standard_errors, **options))


def create_correlated_result():
    """Two lognormal coefficients whose logarithms have CORRELATED_MOMENTS."""
    b_cost = LOGNORMAL.replace(" }", ', correlation = ["b_time"] }')
    return create_result([-0.3, -0.9, 0.8, -0.4, 0.5, 0.6], [0.02] * 6, LOGNORMAL, b_cost)


FIRST, SECOND, THIRD = (
    Member(f"operator-{index}", f"127.0.0.1:{index}1", f"127.0.0.1:{index}2") for index in (1, 2, 3)
)
