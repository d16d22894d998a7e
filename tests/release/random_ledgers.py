"""Records what a released state machine makes of random ledgers.

    cd RELEASE_CHECKOUT && PYTHONPATH=src:. python PATH/random_ledgers.py ledgers-COMMIT.xz

The entries come from that release's own test harness, so they have its encoding and its format.
"""

import lzma
import sys
import zlib
from pathlib import Path

import msgspec
import numpy as np

from choiceledger.ledger import entries
from tests.ledger.harness import NODE_SIZE, Ledger

MINIMUM_CHARGE = 4
_LEDGER_COUNT, _ACTION_COUNT, _NODE_COUNT = 60, 250, 4
# Grants, revocations and absences concentrate on these residents, so that they interact.
_ACTIVE_RESIDENT_COUNT = 12


def observe_state(state) -> list[int]:
    """Return checksums of the spending, and of the active jobs with their reservations."""
    jobs = [
        [job_id, job.state, len(job.steps), list(job.refused), job.reserved.tobytes()]
        for job_id, job in state.jobs.active.items()
    ]
    return [zlib.crc32(state.consent["spent"].tobytes()), zlib.crc32(msgspec.msgpack.encode(jobs))]


class _RecordingLedger(Ledger):
    def __init__(self):
        self.records = []
        options = {"minimum_charge": MINIMUM_CHARGE} if hasattr(entries, "JobLimits") else {}
        super().__init__(_NODE_COUNT, **options)

    def apply_entry(self, entry, membership=None):
        outcome = super().apply_entry(entry, membership)
        self.records.append(
            [entries.encode_entry(entry), outcome.index, outcome.error, observe_state(self.state)]
        )
        return outcome


def _seal_query(ledger, job, generator):
    node_indices = list(range(_NODE_COUNT - generator.choice([0, 0, 0, 1, 2])))
    rows = np.arange(_NODE_COUNT * NODE_SIZE)
    cohort = job.query.eligible & (rows < len(node_indices) * NODE_SIZE)
    cohort &= rows >= generator.choice([0, 0, 0, 400, 550])
    cohort[generator.integers(_ACTIVE_RESIDENT_COUNT, size=4)] = False
    ledger.apply_entry(ledger.create_seal(job.job_id, cohort, node_indices))


def _apply_random_entry(ledger, generator, number):
    jobs, draw = list(ledger.state.jobs.active.values()), generator.random()
    row = int(generator.integers(_ACTIVE_RESIDENT_COUNT))
    job = jobs[generator.integers(len(jobs))] if jobs else None
    if draw < 0.1:
        ledger.grant_consent(row, int(ledger.spent[row] + generator.integers(60)))
    elif draw < 0.12:
        ledger.revoke_consent(row)
    elif draw < 0.2 or job is None:
        ledger.submit_job(str(number), int(generator.integers(3, 40)), researcher=f"lab-{row % 2}")
    elif draw < 0.23:
        ledger.apply_entry(entries.JobCancelled(job.job_id, job.submission.researcher, 0))
    elif draw < 0.26:
        ledger.apply_entry(entries.JobPaused(job.job_id, "paused"))
    elif draw < 0.4 or job.query is None:
        ledger.open_query(job.job_id, int(generator.integers(1, 7)))
    elif draw < 0.46:
        entry_type = entries.QueryVoided if job.query.seal else entries.QueryAbandoned
        ledger.apply_entry(entry_type(job.query.index, ""))
    elif job.query.seal:
        gain, progress = (-1 if row < 3 else 1), (1.0 if draw > 0.92 else 0.5)
        ledger.apply_entry(ledger.create_step(job.job_id, gain, progress))
    else:
        _seal_query(ledger, job, generator)


def _record_ledger(seed):
    ledger, generator = _RecordingLedger(), np.random.default_rng(seed)
    for number in range(_ACTION_COUNT):
        _apply_random_entry(ledger, generator, number)
    return ledger.records


if __name__ == "__main__":
    content = msgspec.msgpack.encode([_record_ledger(seed) for seed in range(_LEDGER_COUNT)])
    Path(sys.argv[1]).write_bytes(lzma.compress(content))
