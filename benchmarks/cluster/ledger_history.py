"""Writes the valid ledger of a consortium with years of jobs, without running any data node."""

import secrets
import time

import numpy as np
from nacl.signing import SigningKey

from benchmarks.cases.ledger_sums import create_masked_sum, create_released_sums
from benchmarks.cluster.local_clusters import RESIDENTS_PER_NODE
from choiceledger.consensus.entries import GENESIS_INDEX, create_entry
from choiceledger.consensus.sqlite_storage import SqliteLogStorage
from choiceledger.consensus.storage import DurableState
from choiceledger.consortium import LEDGER_FILE_NAME, Consortium
from choiceledger.estimation.task import FitTask
from choiceledger.ledger import entries
from choiceledger.ledger.cohorts import compute_session_digest, encode_indices
from choiceledger.ledger.state import LedgerState
from choiceledger.operator.storage.caches import CacheFiles
from choiceledger.privacy.accounting import DEFAULT_DELTA, convert_epsilon_to_rho_units
from choiceledger.queries.records import CANDIDATE_COUNT, Estimate, QueryPlan
from choiceledger.simulation.cluster import INSTITUTION
from choiceledger.simulation.resident_keys import derive_resident_seed
from choiceledger.simulation.synthetic.populations import DEMO_PURPOSE, PRESETS
from choiceledger.tasks.registry import encode_task
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.identity import Role

PARAMETER_NAMES = tuple(f"coefficient_{index}" for index in range(40))
FIT_WORD_COUNTS = (1000, 2000, 6000) * 10
ANALYSIS_WORD_COUNTS = (200,) * 3
# Over 2,000 jobs the two small allowances run out, and their holders are refused from then on.
RULES = (
    entries.Rule(("other",), 1.0),
    *(entries.Rule((DEMO_PURPOSE,), epsilon) for epsilon in (10.0, 30.0, 200.0)),
)
RULE_SHARES = (0.15, 0.1, 0.1, 0.65)
OFFLINE_FRACTION = 0.03
# Presence is redrawn once a minute, and a query takes about half a second.
REDRAWN_FRACTION = 0.01


class LedgerHistory:
    """Appends to one stopped operator's log and job archive."""

    def __init__(self, cluster, operator_name):
        directory = cluster.get_data_directory(operator_name)
        self.state = LedgerState()
        self.state.jobs.archive = CacheFiles(directory).archive
        self._cluster = cluster
        self._storage = SqliteLogStorage(directory / LEDGER_FILE_NAME)
        self._generator = np.random.default_rng(0)
        self._unwritten = []
        self.state.apply_entry(self._storage.read_entries(GENESIS_INDEX, GENESIS_INDEX + 1, 0)[0])
        for name in self.state.membership.names:
            self._append_entry(entries.OperatorKeyPublished(name, 1, secrets.token_bytes(32)))

    def close(self):
        self._write_entries()
        self._storage.close()
        self.state.jobs.archive.close()

    def add_node(self, name, resident_ids=(), column_names=("choice",)):
        directory = self._cluster.get_credentials_directory(name)
        consortium = Consortium.load(self._cluster.directory / "consortium")
        consortium.issue_credentials(Role.NODE, name, directory)
        credentials = Credentials.load(directory, Role.NODE)
        registry, secret = self.state.registry, self._cluster.resident_secret
        resident_ids = resident_ids or tuple(f"{name}-{i}" for i in range(RESIDENTS_PER_NODE))
        keys = (SigningKey(derive_resident_seed(secret, each)).verify_key for each in resident_ids)
        self._append_entry(entries.NodeRegistered(credentials.certificate_der))
        for statement in (
            entries.DiariesImported(1, column_names),
            entries.ResidentsEnrolled(
                resident_ids,
                tuple(map(bytes, keys)),
                self._generator.choice(len(RULES), len(resident_ids), p=RULE_SHARES).tolist(),
                RULES,
                [convert_epsilon_to_rho_units(r.epsilon_allowance, DEFAULT_DELTA) for r in RULES],
            ),
            entries.NodeSessionStarted(
                0, registry.key_version, (bytes(240),) * len(registry.operator_keys)
            ),
        ):
            message = entries.encode_entry(statement)
            self._append_entry(entries.NodeSigned(name, message, credentials.sign(message)))

    def add_job(self, job_id, epsilon, word_counts):
        rho_units = convert_epsilon_to_rho_units(epsilon, DEFAULT_DELTA)
        self._append_entry(
            entries.JobSubmitted(
                job_id=job_id,
                researcher="researcher",
                institution=INSTITUTION,
                name=f"Mode choice study {job_id}",
                purpose=DEMO_PURPOSE,
                task=encode_task(FitTask(PRESETS["metro"].model_text)),
                parameter_names=PARAMETER_NAMES,
                column_names=("choice",),
                epsilon=epsilon,
                delta=DEFAULT_DELTA,
                rho_units=rho_units,
                seed=0,
                time_ms=time.time_ns() // 1_000_000,
            )
        )
        job, generator = self.state.jobs.get_job(job_id), self._generator
        is_online = generator.random(len(self.state.consent)) >= OFFLINE_FRACTION
        for step, word_count in enumerate(word_counts, 1):
            redrawn = generator.integers(
                len(is_online), size=int(REDRAWN_FRACTION * len(is_online))
            )
            is_online[redrawn] = generator.random(len(redrawn)) >= OFFLINE_FRACTION
            plan = self._create_plan(word_count, rho_units // len(word_counts))
            self._add_step(job, plan, is_online, step / len(word_counts))
        self._write_entries()

    def _create_plan(self, word_count, rho_units):
        parameter_count = len(PARAMETER_NAMES)
        candidates = self._generator.random((CANDIDATE_COUNT, parameter_count), np.float32)
        candidates[0] = 0
        statistic = self._generator.bytes(4 * parameter_count**2)
        return QueryPlan(
            candidates.tobytes(), parameter_count, (), 0.0, statistic, word_count, 1.0, rho_units
        )

    def _add_step(self, job, plan, is_online, progress):
        registry, time_ms = self.state.registry, job.submission.time_ms
        node_count, step = len(registry.nodes), len(job.steps) + 1
        self._append_entry(
            entries.QueryOpened(
                job.job_id, step, plan, node_count, registry.collusion_bound, time_ms
            )
        )
        query, words = (
            job.query,
            np.frombuffer(self._generator.bytes(8 * plan.word_count), "<u8").tolist(),
        )
        cohort = query.eligible & is_online
        self._append_entry(
            entries.CohortSealed(
                query.index,
                encode_indices(np.flatnonzero(cohort ^ job.cohort)),
                encode_indices(np.arange(node_count)),
                compute_session_digest(query.session_indices),
                create_masked_sum(job, cohort, query.session_indices, words),
                time_ms,
            )
        )
        triangle_size = plan.parameter_count * (plan.parameter_count + 1) // 2
        covariance = self._generator.random(triangle_size if progress == 1 else 0).tobytes()
        estimate = Estimate(progress, progress == 1, (0.1,) * plan.parameter_count, covariance)
        self._append_entry(
            entries.StepCommitted(
                query.index, create_released_sums(job, words), 0, estimate, time_ms
            )
        )

    def _append_entry(self, entry):
        state, payload = self.state, entries.encode_entry(entry)
        log_entry = create_entry(state.applied_hash, state.applied_index + 1, 1, payload, None)
        outcome = state.apply_entry(log_entry)
        assert outcome.error is None, outcome.message
        self._unwritten.append(log_entry)

    def _write_entries(self):
        durable_state = DurableState(term=1, commit_index=self.state.applied_index)
        self._storage.write(durable_state, self._unwritten)
        self._unwritten = []
