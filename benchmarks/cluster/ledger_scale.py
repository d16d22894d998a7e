"""Measures the state machine of a large consortium in one process.

`create` writes an export: the enrolment, one fit alone, and 16 fits whose steps alternate, with
3% of the residents offline, 1% of the nodes unreachable and a revocation after every fourth step.
`replay` applies it as an operator does, and `audit` verifies it. Times are CPU time.
"""

import gc
import itertools
import json
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import click
import msgspec
import numpy as np
import psutil
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from nacl.signing import SigningKey

from benchmarks.cases.ledger_sums import create_masked_sum, create_released_sums
from choiceledger.consensus.entries import GENESIS_PREVIOUS_HASH, Member, Membership, create_entry
from choiceledger.ledger import entries
from choiceledger.ledger.audit.export import ExportReader, sign_head, write_export
from choiceledger.ledger.audit.state_digest import compute_state_digest
from choiceledger.ledger.audit.verifier import Replay
from choiceledger.ledger.cohorts import compute_session_digest, encode_indices
from choiceledger.ledger.jobs.archive import JobArchive
from choiceledger.ledger.snapshot import decode_snapshot, encode_snapshot
from choiceledger.ledger.state import LedgerState
from choiceledger.privacy.accounting import DEFAULT_DELTA, convert_epsilon_to_rho_units
from choiceledger.queries.records import CANDIDATE_COUNT, Estimate, QueryPlan, StoredTask
from choiceledger.transport.authority import create_authority, issue_certificate
from choiceledger.transport.identity import Identity, Role

NODE_SIZE = 200
PARAMETER_COUNT = 40
# Those of a `metro` fit of 36 queries. A shorter fit has the last ones.
WORD_COUNTS = [56] * 5 + [2081] * 10 + [457] + [210] * 17 + [3726, 441, 475]
# The first rule permits no job, and the holders of the second can pay for about 8 of the 17.
RULES = (
    entries.Rule(("other",), 1.0),
    *(entries.Rule(("planning",), epsilon) for epsilon in (3.0, 10.0, 30.0)),
)
RULE_SHARES = (0.15, 0.005, 0.195, 0.65)
OFFLINE_FRACTION, UNREACHABLE_FRACTION = 0.03, 0.01
# Presence is redrawn once a minute, and a query takes about half a second.
REDRAWN_FRACTION = 0.01


def convert_epsilon(epsilon):
    return convert_epsilon_to_rho_units(epsilon, DEFAULT_DELTA)


def create_signer(key):
    return lambda message: key.private_key.sign(message, ec.ECDSA(hashes.SHA256()))


class LedgerWriter:
    def __init__(self):
        self.state, self.log = LedgerState(), []
        self._generator, self._authority = np.random.default_rng(0), create_authority()
        self._signing_keys = []
        genesis = entries.Genesis(
            entries.FORMAT_VERSION, self._authority.certificate_der, DEFAULT_DELTA, b"nonce"
        )
        members = tuple(Member(f"operator-{index}", "a:1", "a:2") for index in range(5))
        self._append_entry(genesis, Membership(members, 1, 0))
        for member in members:
            self._append_entry(entries.OperatorKeyPublished(member.name, 1, bytes(32)))

    def add_node(self, index):
        """Its first resident has a real key, and revokes later."""
        name, generator = f"node-{index}", self._generator
        key = issue_certificate(self._authority, Identity(Role.NODE, name, ""), (), 1)
        self._append_entry(entries.NodeRegistered(key.certificate_der))
        self._signing_keys.append(SigningKey(generator.bytes(32)))
        public_keys = np.frombuffer(generator.bytes(32 * NODE_SIZE), "V32").tolist()
        public_keys[0] = bytes(self._signing_keys[-1].verify_key)
        for statement in (
            entries.DiariesImported(1, ("choice",)),
            entries.ResidentsEnrolled(
                tuple(f"r{row:07d}" for row in range(NODE_SIZE * index, NODE_SIZE * (index + 1))),
                tuple(public_keys),
                generator.choice(len(RULES), NODE_SIZE, p=RULE_SHARES).tolist(),
                RULES,
                [convert_epsilon(rule.epsilon_allowance) for rule in RULES],
            ),
            entries.NodeSessionStarted(0, self.state.registry.key_version, (bytes(144),) * 5),
        ):
            message = entries.encode_entry(statement)
            self._append_entry(entries.NodeSigned(name, message, create_signer(key)(message)))

    def add_fits(self, job_ids, query_count):
        generator, nodes = self._generator, self.state.consent["node_index"]
        for job_id in job_ids:
            self._submit_fit(job_id)
        is_online = generator.random(len(nodes)) >= OFFLINE_FRACTION
        is_reachable = generator.random(len(self.state.registry.nodes)) >= UNREACHABLE_FRACTION
        for word_count in WORD_COUNTS[-query_count:]:
            redrawn = generator.integers(len(nodes), size=int(REDRAWN_FRACTION * len(nodes)))
            is_online[redrawn] = generator.random(len(redrawn)) >= OFFLINE_FRACTION
            is_present = is_online & is_reachable[nodes]
            for job_id in job_ids:
                job = self.state.jobs.active[job_id]
                self._add_step(
                    job, query_count, word_count, is_present, np.flatnonzero(is_reachable)
                )
                if generator.random() < 1 / 4 and self._signing_keys:
                    self._revoke_consent(self._signing_keys.pop())

    def write_export(self, path):
        identity = Identity(Role.OPERATOR, "operator-0", "")
        key, last = issue_certificate(self._authority, identity, ["a"], 1), self.log[-1]
        digest = compute_state_digest(self.state)
        head = sign_head(last.index, last.hash, key.certificate_der, create_signer(key), digest)
        with path.open("wb") as file:
            write_export(file, head, self.log)

    def _revoke_consent(self, key):
        message = msgspec.json.encode(entries.Revocation("request"))
        signature = key.sign(message).signature
        self._append_entry(entries.ResidentSigned(bytes(key.verify_key), message, signature))

    def _submit_fit(self, job_id):
        self._append_entry(
            entries.JobSubmitted(
                job_id=job_id,
                researcher=job_id,
                institution=job_id,
                name="",
                purpose="planning",
                task=StoredTask("fit", 1, bytes(4000)),
                parameter_names=tuple(map(str, range(PARAMETER_COUNT))),
                column_names=("choice",),
                epsilon=1.0,
                delta=DEFAULT_DELTA,
                rho_units=convert_epsilon(1.0),
                seed=0,
                time_ms=0,
            )
        )

    def _add_step(self, job, query_count, word_count, is_present, node_indices):
        generator, step = self._generator, len(job.steps) + 1
        candidates = generator.random((CANDIDATE_COUNT, PARAMETER_COUNT), np.float32)
        candidates[0] = 0
        statistic = generator.bytes(4 * PARAMETER_COUNT**2)
        rho_units = job.submission.rho_units // query_count
        plan = QueryPlan(
            candidates.tobytes(), PARAMETER_COUNT, (), 0.0, statistic, word_count, 1.0, rho_units
        )
        bound = self.state.registry.collusion_bound
        self._append_entry(entries.QueryOpened(job.job_id, step, plan, len(node_indices), bound, 0))
        query, words = job.query, np.frombuffer(generator.bytes(8 * word_count), "<u8").tolist()
        cohort, sessions = query.eligible & is_present, query.session_indices[node_indices]
        self._append_entry(
            entries.CohortSealed(
                query.index,
                encode_indices(np.flatnonzero(cohort ^ job.cohort)),
                encode_indices(node_indices),
                compute_session_digest(sessions),
                create_masked_sum(job, cohort, sessions, words),
                0,
            )
        )
        estimate = Estimate(step / query_count, False, (0.1,) * PARAMETER_COUNT)
        sums = create_released_sums(job, words)
        self._append_entry(entries.StepCommitted(query.index, sums, 0, estimate, 0))

    def _append_entry(self, entry, membership=None):
        previous_hash = self.state.applied_hash or GENESIS_PREVIOUS_HASH
        payload = entries.encode_entry(entry)
        self.log.append(create_entry(previous_hash, len(self.log) + 1, 1, payload, membership))
        outcome = self.state.apply_entry(self.log[-1])
        assert outcome.error is None, outcome.message


def measure_milliseconds(function, *arguments):
    start_seconds = time.thread_time()
    result = function(*arguments)
    return 1000 * (time.thread_time() - start_seconds), result


def read_memory_mib():
    return psutil.Process().memory_info().rss >> 20


def report_phase(name, durations, **values):
    step_count = len(durations.get("StepCommitted", ()))
    if step_count:
        values["step_ms"] = round(sum(map(sum, durations.values())) / step_count, 1)
    else:
        values["seconds"] = round(sum(map(sum, durations.values())) / 1000, 1)
    values["mean_ms"] = {kind: round(np.mean(each), 2) for kind, each in durations.items()}
    values["max_ms"] = {kind: round(max(each)) for kind, each in durations.items()}
    click.echo(json.dumps({"phase": name, **values}))


@click.group(help=__doc__)
def main():
    pass


@main.command()
@click.argument("path", type=Path)
@click.option("--nodes", "node_count", default=20_000)
@click.option("--queries", "query_count", type=click.IntRange(1, len(WORD_COUNTS)), default=36)
def create(path, node_count, query_count):
    writer = LedgerWriter()
    for index in range(node_count):
        writer.add_node(index)
    writer.add_fits(["alone"], query_count)
    writer.add_fits([f"fit-{index}" for index in range(16)], query_count)
    writer.write_export(path)


@main.command()
@click.argument("path", type=Path)
def replay(path):
    state, phases = LedgerState(), iter(["enrolment", "one fit", "16 fits"])
    durations, peak_mib = defaultdict(list), 0
    with path.open("rb") as file, tempfile.TemporaryDirectory() as directory:
        state.jobs.archive = JobArchive(Path(directory) / "jobs.cache")
        for log_entry in ExportReader(file).read_entries():
            kind = type(entries.decode_entry(log_entry.payload)).__name__
            if kind == "JobSubmitted" and not state.jobs.active:
                report_phase(next(phases), durations, peak_mib=peak_mib)
                durations.clear()
            durations[kind].append(measure_milliseconds(state.apply_entry, log_entry)[0])
            peak_mib = max(peak_mib, read_memory_mib())
        report_phase(next(phases), durations, peak_mib=peak_mib)
        encode_ms, snapshot = measure_milliseconds(encode_snapshot, state)
        totals = {
            "decision_digest": state.decision_digest.hex(),
            "full_collection_ms": round(measure_milliseconds(gc.collect)[0]),
            "snapshot_mib": len(snapshot) >> 20,
            "encode_ms": round(encode_ms),
            "decode_ms": round(measure_milliseconds(decode_snapshot, snapshot, JobArchive())[0]),
        }
    click.echo(json.dumps(totals))


@main.command()
@click.argument("path", type=Path)
def audit(path):
    """The estimate for 2,000 fits extrapolates from the file's 17."""
    with path.open("rb") as file:
        hash_ms, audited = measure_milliseconds(Replay, file, None, False)
        log = audited.apply_entries()
        enrolment = itertools.takewhile(lambda x: not isinstance(x, entries.JobSubmitted), log)
        enrolment_ms, _ = measure_milliseconds(sum, (1 for _ in enrolment))
        end_seconds = start_seconds = time.thread_time()
        for _ in log:
            end_seconds = time.thread_time()
    digest_seconds = time.thread_time() - end_seconds
    # All of the first pass over the file is counted toward the fits.
    fit_seconds = (end_seconds - start_seconds + hash_ms / 1000) / len(audited.state.jobs.summaries)
    fixed_seconds = enrolment_ms / 1000 + digest_seconds
    totals = {
        "fixed_seconds": round(fixed_seconds, 1),
        "fit_seconds": round(fit_seconds, 3),
        "minutes_for_2000_fits": round((fixed_seconds + 2000 * fit_seconds) / 60, 1),
    }
    click.echo(json.dumps(totals))


if __name__ == "__main__":
    main()
