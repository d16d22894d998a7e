"""Builds a small, valid log with real signatures, for tests to export and then falsify."""

import io

import msgspec
import numpy as np
from nacl.signing import SigningKey

from benchmarks.cases.ledger_sums import create_masked_sum, create_released_sums
from choiceledger.consensus.entries import GENESIS_PREVIOUS_HASH, Membership, create_entry
from choiceledger.estimation.task import FitTask
from choiceledger.ledger import entries
from choiceledger.ledger.audit.export import sign_head, write_export
from choiceledger.ledger.cohorts import (
    compute_session_digest,
    encode_indices,
)
from choiceledger.ledger.state import LedgerState
from choiceledger.privacy.accounting import DEFAULT_DELTA, convert_epsilon_to_rho_units
from choiceledger.queries.records import Estimate, Move, QueryPlan
from choiceledger.tasks.registry import encode_task
from choiceledger.transport.identity import Role
from tests.transport.support import PROFILE, CredentialFactory

RESIDENT_COUNT = 510
JOB_ID = "job-1"
QUERY_RHO_UNITS = 1000


def get_resident_key(resident_index):
    return SigningKey(resident_index.to_bytes(32, "big"))


def chain_entries(records):
    """Return log entries with valid hashes for (entry, membership) pairs."""
    log, previous_hash = [], GENESIS_PREVIOUS_HASH
    for index, (entry, membership) in enumerate(records, 1):
        payload = entries.encode_entry(entry) if entry else b""
        log.append(create_entry(previous_hash, index, 0, payload, membership))
        previous_hash = log[-1].hash
    return log


def export_log(log, signer):
    file = io.BytesIO()
    head = sign_head(log[-1].index, log[-1].hash, signer.certificate_der, signer.sign)
    write_export(file, head, log)
    return file


class LedgerBuilder:
    """One operator, one node with RESIDENT_COUNT residents, and one submitted job."""

    def __init__(self, directory, format_version=1):
        self.factory = CredentialFactory(directory)
        self.operator = self.factory.issue_credentials(Role.OPERATOR, "north")
        self.node = self.factory.issue_credentials(Role.NODE, "node-1")
        self.state = LedgerState()
        self.records = []
        genesis = entries.Genesis(
            format_version, self.operator.authority_der, DEFAULT_DELTA, b"nonce"
        )
        self.append_entry(genesis, Membership(PROFILE.operators, 1, 0))
        self.append_entry(None)
        key_version = self.append_entry(entries.OperatorKeyPublished("north", 1, bytes(32)))
        self.append_entry(entries.NodeRegistered(self.node.certificate_der))
        rho_units = convert_epsilon_to_rho_units(1.0, DEFAULT_DELTA)
        self.append_node_statement(
            entries.ResidentsEnrolled(
                tuple(f"r{index}" for index in range(RESIDENT_COUNT)),
                tuple(bytes(get_resident_key(index).verify_key) for index in range(RESIDENT_COUNT)),
                (0,) * RESIDENT_COUNT,
                (entries.Rule(("planning",), 1.0),),
                (rho_units,),
            )
        )
        if format_version >= 4:  # A node without diaries is in no job.
            self.append_node_statement(entries.DiariesImported(1, ("choice",)))
        self.session_index = self.append_node_statement(
            entries.NodeSessionStarted(0, key_version, (b"sealed",))
        )
        self.append_entry(
            entries.JobSubmitted(
                job_id=JOB_ID,
                researcher="lab",
                institution="transit",
                name="",
                purpose="planning",
                task=encode_task(FitTask("model")),
                parameter_names=("b_cost",),
                column_names=(),
                epsilon=1.0,
                delta=DEFAULT_DELTA,
                rho_units=rho_units,
                seed=1,
                time_ms=0,
            )
        )
        self.job = self.state.jobs.get_job(JOB_ID)

    @property
    def log(self):
        return chain_entries(self.records)

    def append_entry(self, entry, membership=None):
        self.records.append((entry, membership))
        return self.state.apply_entry(self.log[-1]).index

    def append_node_statement(self, statement, node=None):
        node = node or self.node
        message = entries.encode_entry(statement)
        return self.append_entry(
            entries.NodeSigned(node.identity.name, message, node.sign(message))
        )

    def revoke_consent(self, resident_index):
        key = get_resident_key(resident_index)
        message = msgspec.json.encode(entries.Revocation("request-1"))
        return self.append_entry(
            entries.ResidentSigned(bytes(key.verify_key), message, key.sign(message).signature)
        )

    def seal_query(self, offline_count=0):
        """Open a query whose one move adds 1 to the incumbent, and seal those who are online."""
        incumbent = self.job.steps[-1].get_parameters()[0] if self.job.steps else 0.0
        candidates = np.array([incumbent, incumbent + 1], "<f4").tobytes()
        plan = QueryPlan(candidates, 1, (Move(1, 0, 1.0),), 0.0, b"", 1, 1.0, QUERY_RHO_UNITS)
        index = self.append_entry(
            entries.QueryOpened(JOB_ID, len(self.job.steps) + 1, plan, 1, 0, time_ms=0)
        )
        cohort = self.job.query.eligible & (np.arange(len(self.job.cohort)) >= offline_count)
        self.append_entry(
            entries.CohortSealed(
                index,
                encode_indices(np.flatnonzero(cohort ^ self.job.cohort)),
                encode_indices(np.array([0])),
                compute_session_digest([self.session_index]),
                create_masked_sum(self.job, cohort, [self.session_index]),
                time_ms=0,
            )
        )
        return index

    def commit_step(self, gain):
        index = self.seal_query()
        sums = create_released_sums(self.job, [gain])
        self.append_entry(entries.StepCommitted(index, sums, int(gain >= 0), Estimate(0.5), 0))
        return index
