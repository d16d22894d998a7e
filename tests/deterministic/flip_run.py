"""One job with one flipped bit. The promise checker compares every step with the true sums."""

from random import Random
from typing import NamedTuple

import msgspec

from choiceledger.estimation.task import FitTask
from choiceledger.ledger import entries
from choiceledger.ledger.jobs.records import JobState
from tests.deterministic import fixtures
from tests.deterministic.bit_flips import SITES, arm_flips
from tests.deterministic.scheduler import require
from tests.deterministic.system import System

_STEP_COUNT = 3


class FlipResult(NamedTuple):
    """blame is "flipped" for the process with the flip, "other", or "" if no fault is recorded."""

    site_name: str
    blame: str
    abandoned_count: int
    lost_rho_units: int


def run_flip(seed: int) -> FlipResult:
    """Consecutive seeds take the sites in turn."""
    site_name, random = list(SITES)[seed % len(SITES)], Random(seed)
    system = System(random.choice([1, 3, 3, 5, 5]), seed)
    system.start()
    system.wait_for_nodes(len(system.nodes))
    task = FitTask(fixtures.WIDE_MODEL, _STEP_COUNT)
    submission = msgspec.structs.replace(system.create_job(_STEP_COUNT), task=task)
    with arm_flips(system, site_name, random, skip_count=random.randrange(_STEP_COUNT)) as names:
        system.commit_command(submission)
        job = system.get_job(submission.job_id)
        system.wait_until(lambda: job.state is JobState.FINISHED, "finished job", 60_000)
    system.run_for(200)
    require(names, f"no bit was flipped at {site_name!r}")
    blamed_names = list(system.promises.reference.faults.histories)
    rho_units = system.list_entries(entries.QueryOpened)[0].plan.rho_units
    return FlipResult(
        site_name,
        "flipped" if blamed_names == names else "other" if blamed_names else "",
        len(system.list_entries(entries.QueryAbandoned)),
        job.spent_rho_units - _STEP_COUNT * rho_units,
    )
