"""Applies entries to a LedgerState directly. The state machine checks no signatures."""

import itertools
from unittest import mock

import msgspec
import numpy as np

from benchmarks.cases.ledger_sums import create_masked_sum, create_released_sums
from choiceledger.consensus.entries import GENESIS_PREVIOUS_HASH, Member, Membership, create_entry
from choiceledger.estimation.task import FitTask
from choiceledger.ledger import entries
from choiceledger.ledger.cohorts import (
    compute_session_digest,
    encode_indices,
)
from choiceledger.ledger.snapshot import decode_snapshot, encode_snapshot
from choiceledger.ledger.state import LedgerState
from choiceledger.queries.records import Estimate, Move, QueryPlan
from choiceledger.tasks.registry import encode_task
from choiceledger.transport.authority import create_authority, issue_certificate
from choiceledger.transport.identity import Identity, Role

ALLOWANCE = 100
NODE_SIZE = 300
RULE = entries.Rule(("planning",), 1.0)
MEMBERS = (Member("north", "north:1", "north:2"),)
AUTHORITY = create_authority()
CERTIFICATES = [
    issue_certificate(
        AUTHORITY, Identity(Role.NODE, f"node-{index}", "city"), (), 1
    ).certificate_der
    for index in range(5)
]


def get_key(resident_index):
    return resident_index.to_bytes(32, "big")


class Ledger:
    """Node k holds the residents from k * NODE_SIZE on, each with ALLOWANCE rho units.

    The amounts are far below the real minimum charge, which minimum_charge replaces.
    """

    def __init__(
        self,
        node_count=2,
        format_version=entries.FORMAT_VERSION,
        minimum_charge=0,
        allowance=ALLOWANCE,
    ):
        self._allowance = allowance
        self.state = LedgerState()
        self.state.jobs.limits = entries.JobLimits(minimum_charge_rho_units=minimum_charge)
        self._request_ids = map(str, itertools.count())
        genesis = entries.Genesis(format_version, AUTHORITY.certificate_der, 1e-7, b"nonce")
        self.apply_entry(genesis, Membership(MEMBERS, 1, 0))
        self.commit_entry(entries.OperatorKeyPublished("north", 1, b"key"))
        for node_index in range(node_count):
            self.commit_entry(entries.NodeRegistered(CERTIFICATES[node_index]))
            self.apply_statement(node_index, entries.DiariesImported(1, ("choice", "cost")))
            self.enrol_residents(
                node_index, range(node_index * NODE_SIZE, (node_index + 1) * NODE_SIZE)
            )
            self.start_session(node_index)

    @property
    def spent(self):
        return self.state.consent["spent"]

    def get_job(self, job_id="job"):
        return self.state.jobs.get_job(job_id)

    def find_participation(self, resident_index, job_id="job"):
        participations = filter(None, self.state.jobs.list_participations(resident_index))
        return next((each for each in participations if each.job.job_id == job_id), None)

    def encode_snapshot(self):
        """The snapshot has the default limits, because it cannot hold a lowered minimum charge."""
        with mock.patch.object(self.state.jobs, "limits", entries.JobLimits()):
            return encode_snapshot(self.state)

    def restore_from_snapshot(self):
        jobs = self.state.jobs
        self.state = decode_snapshot(self.encode_snapshot(), jobs.archive)
        self.state.jobs.limits = jobs.limits

    def apply_entry(self, entry, membership=None):
        payload = entries.encode_entry(entry) if entry else b""
        previous_hash = self.state.applied_hash or GENESIS_PREVIOUS_HASH
        index = self.state.applied_index + 1
        return self.state.apply_entry(create_entry(previous_hash, index, 1, payload, membership))

    def commit_entry(self, entry):
        outcome = self.apply_entry(entry)
        assert outcome.error is None, outcome
        return outcome.index

    def apply_statement(self, node_index, statement):
        """As a node does, it starts a new session if the statement has ended one."""
        message, registry = entries.encode_entry(statement), self.state.registry
        had_session = node_index in registry.sessions
        outcome = self.apply_entry(entries.NodeSigned(f"node-{node_index}", message, b""))
        if had_session and node_index not in registry.sessions:
            self.start_session(node_index)
        return outcome

    def enrol_residents(self, node_index, residents, key_offset=0, id_prefix="r"):
        batch = entries.ResidentsEnrolled(
            tuple(f"{id_prefix}{index}" for index in residents),
            tuple(get_key(index + key_offset) for index in residents),
            (0,) * len(residents),
            (RULE,),
            (self._allowance,),
        )
        return self.apply_statement(node_index, batch)

    def _encode_residents(self, node_index, residents):
        rows = (
            self.state.consent.get_roster(node_index).values() if residents is None else residents
        )
        return encode_indices(np.array(list(rows)))

    def retire_residents(self, node_index, residents=None):
        rows = self._encode_residents(node_index, residents)
        return self.apply_entry(entries.ResidentsRetired(f"node-{node_index}", rows, "admin"))

    def declare_move(self, source_index, target_index, residents=None):
        names = (f"node-{x}" for x in (source_index, target_index))
        rows = self._encode_residents(source_index, residents)
        return self.apply_entry(entries.MoveDeclared(*names, rows, "admin"))

    def create_session(self, node_index):
        registry = self.state.registry
        replaces_index = registry.nodes[node_index].last_session_index
        return entries.NodeSessionStarted(replaces_index, registry.key_version, (b"sealed",))

    def start_session(self, node_index):
        return self.apply_statement(node_index, self.create_session(node_index))

    def get_link_key(self, resident_index):
        link = self.state.consent.links.find_current_link(resident_index)
        return link.public_key if link else get_key(resident_index)

    def replace_link(self, resident_index, number):
        """Issue a link whose key and time follow from number."""
        statement = entries.LinkReplaced(f"r{resident_index}", get_key(10**6 + number), number)
        return self.apply_statement(resident_index // NODE_SIZE, statement)

    def revoke_consent(self, resident_index, request_id=None, public_key=None):
        request = entries.Revocation(request_id or next(self._request_ids))
        message = msgspec.json.encode(request)
        public_key = public_key or self.get_link_key(resident_index)
        return self.apply_entry(entries.ResidentSigned(public_key, message, b""))

    def grant_consent(
        self,
        resident_index,
        allowance=ALLOWANCE,
        version=None,
        public_key=None,
        **rule_fields,
    ):
        version = version or int(self.state.consent["version"][resident_index])
        rule = msgspec.structs.replace(RULE, **rule_fields)
        grant = entries.Grant(next(self._request_ids), self.state.genesis_hash.hex(), version, rule)
        message = msgspec.json.encode(grant)
        public_key = public_key or self.get_link_key(resident_index)
        return self.apply_entry(entries.ResidentSigned(public_key, message, b"", allowance))

    def submit_job(self, job_id="job", rho_units=60, **fields):
        submission = entries.JobSubmitted(
            job_id, "lab", "transit", "", "planning", encode_task(FitTask("")),
            ("b_cost",), ("cost",),
            epsilon=1.0, delta=1e-7, rho_units=rho_units, seed=1, time_ms=0,
        )  # fmt: skip
        return self.apply_entry(msgspec.structs.replace(submission, **fields))

    def open_query(self, job_id="job", rho_units=10, incumbent=None, **fields):
        """Open a query whose one move adds 1 to the incumbent."""
        steps, depth = self.get_job(job_id).steps, len(self.get_job(job_id).queries)
        if incumbent is None:
            incumbent = depth + (steps[-1].get_parameters()[0] if steps else 0.0)
        candidates = np.array([incumbent, incumbent + 1], "<f4").tobytes()
        plan = QueryPlan(candidates, 1, (Move(1, 0, 1.0),), 0.0, b"", 1, 1.0, rho_units)
        entry = entries.QueryOpened(job_id, len(steps) + depth + 1, plan, 2, 1, time_ms=0)
        return self.apply_entry(msgspec.structs.replace(entry, **fields))

    def create_seal(self, job_id="job", cohort=None, node_indices=None, **fields):
        job = self.get_job(job_id)
        query = job.query
        cohort = query.eligible if cohort is None else cohort
        node_indices = sorted(query.sessions) if node_indices is None else node_indices
        session_indices = [query.sessions[index].index for index in node_indices]
        seal = entries.CohortSealed(
            query.index,
            encode_indices(np.flatnonzero(cohort ^ job.cohort)),
            encode_indices(np.array(node_indices)),
            compute_session_digest(session_indices),
            create_masked_sum(job, cohort, session_indices),
            time_ms=0,
        )
        return msgspec.structs.replace(seal, **fields)

    def create_step(self, job_id="job", gain=1, progress=0.5):
        job = self.get_job(job_id)
        accepted_index = int(gain >= 0)
        return entries.StepCommitted(
            job.query.index,
            create_released_sums(job, [gain]),
            accepted_index,
            Estimate(progress),
            0,
        )

    def run_step(self, job_id="job", rho_units=10, **step_fields):
        assert self.open_query(job_id, rho_units).error is None
        self.commit_entry(self.create_seal(job_id))
        self.commit_entry(self.create_step(job_id, **step_fields))
