"""The state machine against the independent replay, with caps, quotas and base jobs."""

import collections

import numpy as np
import pytest

from choiceledger.ledger import entries
from choiceledger.ledger.residents.increases import DAY_MS
from tests.history.export import Entry, decode_payload
from tests.history.history import Violations
from tests.history.replay import Replay
from tests.ledger.harness import NODE_SIZE, Ledger, get_key

UNIT = entries.MINIMUM_CHARGE_RHO_UNITS // 4
NODE_COUNT = 4
# The harness signs nothing, has two candidates, and leaves out whom it likes.
IGNORED_CODES = {"P2.candidates", "P4.dropped", "P4.conversion", "P2.imbalance", "P3.signature"}


class ComparedLedger(Ledger):
    def __init__(self, allowance):
        self.violations = Violations()
        self.replay = Replay(self.violations, 0.0)
        minimum_charge = entries.MINIMUM_CHARGE_RHO_UNITS
        super().__init__(NODE_COUNT, minimum_charge=minimum_charge, allowance=allowance)

    def apply_entry(self, entry, membership=None):
        outcome = super().apply_entry(entry, membership)
        if outcome.error != "invalid":
            payload = decode_payload(entries.encode_entry(entry))
            payload.signature = bytes(64)
            self.replay.apply_entry(Entry(self.state.applied_index, 1, payload, membership, ""))
        for name in ("spent", "allowance", "is_revoked", "version"):
            assert np.array_equal(self.state.consent[name], self.replay.columns[name]), name
        assert self.state.jobs.summaries.keys() == self.replay.jobs.keys()
        for job_id, expected in self.replay.jobs.items():
            job = self.get_job(job_id)
            assert (job.state, len(job.queries)) == (expected.state, len(expected.queries))
            assert list(job.refused) == np.flatnonzero(expected.refused_at).tolist()
            assert job.remaining_rho_units == expected.budget - expected.spent
            if job_id in self.state.jobs.active and not job.is_queued:
                assert job.reserved.tolist() == expected.reserved.tolist()
        return outcome


def submit_random_job(ledger, generator, job_id):
    base_ids = [""] * 2 + list(ledger.state.jobs.summaries)[-3:]
    ledger.submit_job(
        job_id,
        int(generator.integers(4, 90)) * UNIT,
        instalment_rho_units=int(generator.choice([0, 2, 6, 12])) * UNIT,
        base_job_id=str(generator.choice(base_ids)),
    )


def apply_random_entry(ledger, generator, number):
    jobs, draw = list(ledger.state.jobs.active.values()), generator.random()
    job, row = jobs and jobs[generator.integers(len(jobs))], int(generator.integers(30))
    signer = {"public_key": get_key(row)} if number % 3 == 0 else {}
    if draw < 0.07:
        allowance = int(ledger.spent[row] + generator.integers(40) * UNIT)
        yearly = {"yearly_epsilon": 1.0} if row % 2 else {}
        yearly |= {"next_increase_at_ms": number * 10 * DAY_MS + 1} if yearly else {}
        ledger.grant_consent(row, allowance, **signer, **yearly)
    elif draw < 0.08:
        ledger.replace_link(row, int(generator.integers(50)))
        ledger.apply_entry(entries.AllowancesIncreased(number * 10 * DAY_MS, ((1.0, UNIT),)))
    elif draw < 0.09:
        ledger.revoke_consent(row, **signer)
    elif draw < 0.11:
        quota = None if row < 10 else int(ledger.spent.max()) + 3 * row * UNIT
        ledger.apply_entry(entries.QuotaSet("Transit", 1.0, quota, "admin", 0))
    elif draw < 0.12:
        ledger.apply_entry(entries.NodeSuspensionSet("node-3", row < 10, "admin"))
    elif (draw < 0.22 and len(jobs) < 4) or not job:
        submit_random_job(ledger, generator, str(number))
    elif draw < 0.24 or not job.remaining_rho_units + len(job.queries):
        ledger.apply_entry(entries.JobCancelled(job.job_id, "lab", 0))
    elif draw < 0.4 or not job.query:
        cost = min(int(generator.integers(1, 6 * UNIT)), job.remaining_rho_units)
        ledger.open_query(job.job_id, cost, collusion_bound=0)
    elif job.query.seal:
        ledger.apply_entry(ledger.create_step(job.job_id, 1, 1.0 if draw > 0.95 else 0.5))
    else:
        cohort = job.query.eligible & (generator.random(NODE_COUNT * NODE_SIZE) > 0.02)
        cohort[generator.integers(30, size=10)] = False
        ledger.apply_entry(ledger.create_seal(job.job_id, cohort))


@pytest.mark.parametrize("allowance", [60, 150])
def test_state_machine_agrees_with_the_replay(allowance):
    counts = collections.Counter()
    for seed in range(12):
        ledger, generator = ComparedLedger(allowance * UNIT), np.random.default_rng(seed)
        for number in range(300):
            apply_random_entry(ledger, generator, number)
            if number % 97 == 0:
                ledger.restore_from_snapshot()
        assert not {
            code: x[0] for code, x in ledger.violations.items() if code not in IGNORED_CODES
        }
        counts += ledger.replay.counts
    assert counts["instalments"] > 20 and counts["lowered budgets"] > 2
