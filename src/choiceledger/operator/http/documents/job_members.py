"""Presents each member of a search that has ended as a fit of its own, named JOB.NUMBER."""

import dataclasses

import numpy as np
from msgspec.structs import replace

from choiceledger.ledger.jobs.records import Job, JobState, get_chosen_id
from choiceledger.tasks.registry import decode_task, encode_task
from choiceledger.tasks.search.record import Member, SearchTask
from choiceledger.tasks.search.results import MemberResult, decode_results


def list_members(job: Job) -> list[tuple[str, Member, MemberResult]]:
    """Return each member's identifier, record and result, or nothing unless job has members."""
    if job.state in (JobState.RUNNING, JobState.PAUSED) or not (
        job.estimate and job.estimate.members
    ):
        return []
    task = decode_task(job.submission.task)
    assert isinstance(task, SearchTask)
    pairs = zip(task.list_members(), decode_results(job.estimate.members), strict=True)
    return [(f"{get_chosen_id(job.job_id)}.{n}", *pair) for n, pair in enumerate(pairs, 1)]


def get_parent_id(job: Job) -> str:
    """Return the ledger's identifier of job, which for a member is that of its search."""
    chosen_id = get_chosen_id(job.job_id)
    return job.job_id.replace(chosen_id, chosen_id.partition(".")[0], 1)


def find_member_job(job: Job, member_id: str) -> Job | None:
    """Return the search as a fit of one member. Only its last step has that member's parameters."""
    for candidate_id, member, result in list_members(job):
        if candidate_id == member_id:
            task = decode_task(job.submission.task)
            assert isinstance(task, SearchTask) and job.estimate
            submission = replace(
                job.submission,
                job_id=job.job_id.replace(get_chosen_id(job.job_id), member_id, 1),
                name=member.name,
                task=encode_task(task.create_member_task(member)),
                parameter_names=member.parameter_names,
            )
            record = decode_results(job.estimate.members)[result.record_index].estimate.record
            record = b"" if result.record_index < 0 else record
            count = job.estimate.usable_resident_count
            step = job.steps[-1]._replace(parameters=np.array(result.values, "<f4").tobytes())
            return dataclasses.replace(
                job,
                submission=submission,
                steps=[*job.steps[:-1], step],
                estimate=replace(result.estimate, usable_resident_count=count, record=record),
                state=JobState.FINISHED,
            )
    return None
