"""Reduces a run's records to its figures. It needs no cluster, and accepts an unfinished run."""

from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from benchmarks.cluster.latencies import summarize_milliseconds
from benchmarks.cluster.shared_consortium import scenario as settings
from benchmarks.cluster.shared_consortium.clients import read_records
from benchmarks.cluster.shared_consortium.reference import DRAW_COUNT, Check, compute_references
from choiceledger.privacy.accounting import DEFAULT_DELTA, convert_epsilon_to_rho_units
from choiceledger.privacy.units import RHO_UNIT

# A fit is accepted within these: the root mean square distance from the reference in its standard
# errors, and the median ratio of the standard errors.
MAX_DISTANCE, MAX_WIDTH = 1.5, 2.0


def summarize_requests(records):
    errors = Counter(each["error"][:80] for each in records if "error" in each)
    summary = summarize_milliseconds([each["seconds"] for each in records])
    return {**summary, "error_count": errors.total(), "errors": dict(errors.most_common(3))}


def summarize_job(record, start_time):
    job = record["job"]
    return {
        **{key: job[key] for key in ("state", "reason", "converged", "rho_spent", "warnings")},
        "submitted_at_seconds": round(job["submitted_at_ms"] / 1000 - start_time),
        "first_step_seconds": next(iter(record["step_seconds"]), None),
        "seconds": job["wall_seconds"],
        "query_count": job["step"],
        "included_fraction": job["coverage"] and round(job["coverage"]["included"], 4),
        "diary_version": job["diary_version"],
    }


def create_report(output_directory, checked_count, process_count, draw_count=DRAW_COUNT):
    scenario = settings.Scenario.load(output_directory)
    names = "start", "alone", "interactive", "search", "revocations", "burst", "reads", "status"
    records = {
        x: read_records(output_directory, x) for x in (*names, "audit", "errors", "progress")
    }
    start_time = records["start"][-1]["start_time"]
    jobs = {
        name: [summarize_job(each, start_time) for each in records[name]]
        for name in ("search", "alone", "interactive")
    }
    members = [each for record in records["search"] for each in record["job"]["models"]]
    allowance_units = convert_epsilon_to_rho_units(scenario.allowance_epsilon, DEFAULT_DELTA)
    rho = sum(job["rho_spent"] for each in jobs.values() for job in each)
    statuses = [each for each in records["status"] if "term" in each]
    ends = (
        job["submitted_at_seconds"] + job["seconds"] for job in jobs["search"] + jobs["interactive"]
    )
    checks = check_sample(scenario, records, members, checked_count, process_count, draw_count)
    return {
        "variant_count": len(members),
        "converged_variant_count": sum(each["converged"] for each in members),
        "checked_count": len(checks),
        "accepted_count": sum(each["is_accepted"] for each in checks),
        "rho_spent": rho,
        "allowance_fraction_spent": round(rho / (allowance_units * RHO_UNIT), 4),
        "total_seconds": max(ends, default=None),
        "interactive_slowdowns": [
            round(job["seconds"] / alone["seconds"], 2)
            for alone in jobs["alone"][-1:]
            for job in jobs["interactive"]
        ],
        "revocations": summarize_requests(records["revocations"]),
        "burst": [
            {**summarize_milliseconds(each["latencies"]), "statuses": each["statuses"]}
            for each in records["burst"]
        ],
        "reads": summarize_requests(records["reads"]),
        "stale_read_count": sum(each.get("is_stale", False) for each in records["reads"]),
        "final_operator_count": statuses[-1]["operator_count"] if statuses else None,
        "term_count": len({each["term"] for each in statuses}),
        "min_ready_node_count": min((each["ready_node_count"] for each in statuses), default=None),
        "max_quarantined_count": max(
            (each["quarantined_count"] for each in statuses), default=None
        ),
        "pauses": Counter(x["reason"][:80] for x in records["progress"] if x["state"] == "paused"),
        "audit": records["audit"],
        "errors": records["errors"],
        "jobs": jobs,
        "checks": checks,
    }


def check_sample(scenario, records, members, checked_count, process_count, draw_count):
    """Check random variants, and the first and the last interactive fit."""
    indices = np.random.default_rng([scenario.seed, 105]).permutation(len(members))[:checked_count]
    sample = [(members[index], records["search"][-1]) for index in indices]
    fits = sorted(records["interactive"], key=lambda each: each["job"]["submitted_at_ms"])
    sample += [(each["job"], each) for each in (fits[:1] + fits[1:][-1:])[:checked_count]]
    usable = [(fit, record) for fit, record in sample if fit["converged"]]
    checks = [create_check(scenario, records, fit, record) for fit, record in usable]
    with ProcessPoolExecutor(process_count) as pool:
        references = checks and compute_references(
            scenario.population, scenario.seed, checks, pool.map, draw_count
        )
    results = [
        {"job_id": fit["job_id"], "is_accepted": False} for fit, _ in sample if not fit["converged"]
    ]
    for (fit, _), reference in zip(usable, references, strict=True):
        values, errors = (
            np.array([fit["parameters"][name][key] for name in reference.estimates], float)
            for key in ("estimate", "standard_error")
        )
        expected_values, expected_errors = (np.array([*each.values()]) for each in reference)
        distances = (values - expected_values) / expected_errors
        distance, width = np.sqrt(np.mean(distances**2)), np.median(errors / expected_errors)
        results.append(
            {
                "job_id": fit["job_id"],
                "is_accepted": bool(distance <= MAX_DISTANCE and width <= MAX_WIDTH),
                "distance": round(distance, 2),
                "width": round(width, 2),
                "max_distance_in_own_errors": round(
                    np.max(abs(values - expected_values) / errors), 2
                ),
            }
        )
    return results


def create_check(scenario, records, fit, job_record):
    """The reference has the diaries of the job's submission, and the residents of its end."""
    batch_time = (
        records["start"][-1]["start_time"] + settings.BATCH_TIME * scenario.interval_seconds
    )
    revoked_indices = {
        each["resident"]
        for each in records["revocations"]
        if "resident" in each and each["time"] < job_record["time"]
    }
    if any(each["time"] < job_record["time"] for each in records["burst"]):
        revoked_indices.update(scenario.list_revoking_residents()[0])
    return Check(
        {name: parameter["estimate"] for name, parameter in fit["parameters"].items()},
        job_record["job"]["submitted_at_ms"] > 1000 * batch_time,
        frozenset(revoked_indices),
    )
