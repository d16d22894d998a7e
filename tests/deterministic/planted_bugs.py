"""Bugs that the simulation must catch. Each function plants one with a pytest.MonkeyPatch."""

import dataclasses
import functools

import msgspec
from pyroaring import BitMap
from pytest import MonkeyPatch

from choiceledger.consensus.leadership import Leadership
from choiceledger.consensus.messages import ReadReply
from choiceledger.consensus.recovery import Recovery
from choiceledger.consensus.state import ReplicaState
from choiceledger.ledger.cohorts import compute_session_digest
from choiceledger.ledger.entries import CohortSealed, decode_entry
from choiceledger.ledger.jobs import query_table
from choiceledger.ledger.jobs.accounts import Accounts
from choiceledger.ledger.jobs.query_table import QueryTable
from choiceledger.ledger.jobs.records import Job, JobState, Query, Seal
from choiceledger.ledger.legacy.format_1 import Format1Funding
from choiceledger.ledger.residents import funding
from choiceledger.ledger.residents.consent import ConsentTable
from choiceledger.node.sync import DiaryVersion, Readiness
from choiceledger.operator.commands import CommandRouter
from choiceledger.operator.peers import PeerMonitor
from choiceledger.operator.queries import shares
from choiceledger.operator.queries.outages import OutageGate
from choiceledger.operator.queries.pipeline import QueryPipeline
from choiceledger.operator.queries.shares import ShareHolder
from choiceledger.operator.workers import messages as worker_messages
from tests.deterministic.system_processes import NodeProcess


def acknowledge_before_fsync(patch: MonkeyPatch) -> None:
    flush = ReplicaState.flush

    def send_then_write(state: ReplicaState, send) -> None:
        while state._outbox:
            send(*state._outbox.pop(0))
        flush(state, send)

    patch.setattr(ReplicaState, "flush", send_then_write)


def vote_without_recovery(patch: MonkeyPatch) -> None:
    """Trust any disk that is not empty, as plain Raft does."""
    tick = Recovery.tick

    def skip_recovery(recovery: Recovery) -> None:
        tick(recovery)
        recovery.is_complete |= recovery._state.log.last_index > 0

    patch.setattr(Recovery, "tick", skip_recovery)


def read_without_quorum(patch: MonkeyPatch) -> None:
    def take_unconfirmed_reads(leadership: Leadership) -> list[tuple[str, ReadReply]]:
        if not leadership._has_committed_in_term:
            return []
        reads, index = list(leadership._pending_reads), leadership._state.log.commit_index
        leadership._pending_reads.clear()
        return [(name, ReadReply(batch_id, index)) for _, name, batch_id in reads]

    patch.setattr(Leadership, "take_confirmed_reads", take_unconfirmed_reads)


def read_before_first_commit(patch: MonkeyPatch) -> None:
    patch.setattr(Leadership, "_has_committed_in_term", True)


def recover_from_unrecovered_operators(patch: MonkeyPatch) -> None:
    def has_any_majority(recovery: Recovery, reports, membership) -> bool:
        return 2 * len(reports.keys() & set(membership.names)) > len(membership.names)

    patch.setattr(Recovery, "_has_every_report", has_any_majority)


def trust_restored_backups(patch: MonkeyPatch) -> None:
    patch.setattr(Recovery, "_list_stale_operators", lambda *_: [])


def number_recovery_by_restored_log(patch: MonkeyPatch) -> None:
    force_recovery = Recovery.force_recovery
    patch.setattr(
        Recovery,
        "force_recovery",
        lambda recovery, names, _number: force_recovery(recovery, names, 0),
    )


def forget_recovery_at_new_incarnation(patch: MonkeyPatch) -> None:
    patch.setattr(Recovery, "was_recovered", property(lambda _: False, lambda *_: None), False)


def commit_addition_without_earlier_majority(patch: MonkeyPatch) -> None:
    """Count only the latest membership, as plain Raft does."""
    get_majority_value = Leadership._get_majority_value

    def count_latest_membership(leadership: Leadership, _membership, own_value, get_value):
        return get_majority_value(leadership, leadership._membership, own_value, get_value)

    patch.setattr(Leadership, "_get_majority_value", count_latest_membership)


def release_share_before_seal_commits(patch: MonkeyPatch) -> None:
    """Release as soon as the seal is in the local log."""
    advance = ShareHolder.advance

    def release_early(holder: ShareHolder) -> None:
        advance(holder)
        ledger = holder._ledger
        for index in range(ledger.state.applied_index + 1, ledger.replica.last_index + 1):
            payload = ledger.read_entry(index).payload
            if payload and isinstance(entry := decode_entry(payload), CohortSealed):
                query = ledger.state.jobs.find_query(entry.query_index)
                if query and (pending := holder._pending.get(query.hash)):
                    seal = Seal(list(BitMap.deserialize(entry.node_indices)), b"", 0)
                    holder._release_shares(query, seal, pending)

    patch.setattr(ShareHolder, "advance", release_early)


def release_share_for_another_node_set(patch: MonkeyPatch) -> None:
    """Key shares by the query alone, so that the one prepared for all its nodes is released."""
    for module in (shares, worker_messages):
        patch.setattr(module, "compute_seal_hash", lambda query_hash, _: query_hash)


def accept_plan_of_another_step(patch: MonkeyPatch) -> None:
    """Key a planner's results by the job alone."""
    patch.setattr(worker_messages.PlanKey, "__eq__", lambda key, other: key.job_id == other.job_id)


def include_revoked_resident(patch: MonkeyPatch) -> None:
    compute_consent = ConsentTable.compute_consent

    def ignore_revocations(table: ConsentTable, use, time_ms: int):
        is_revoked = table["is_revoked"].copy()
        table["is_revoked"][:] = False
        consent = compute_consent(table, use, time_ms)
        table["is_revoked"][:] = is_revoked
        return consent

    patch.setattr(ConsentTable, "compute_consent", ignore_revocations)


def reuse_mask_after_node_restart(patch: MonkeyPatch) -> None:
    """Keep the session's keys on disk, without the record of the queries that they masked."""
    boot = NodeProcess.boot

    def boot_with_stored_keys(node: NodeProcess) -> None:
        session = node.core.sync._session if node.start_count > 1 else None
        boot(node)
        node.core.sync._session = session and dataclasses.replace(session, accepted_indices={})

    patch.setattr(NodeProcess, "boot", boot_with_stored_keys)


def use_noise_value_twice(patch: MonkeyPatch) -> None:
    """Keep the noise that was drawn for a scale, and add it to later answers too."""
    patch.setattr(NodeProcess, "_sample_noise", functools.cache(NodeProcess._sample_noise))


def seal_below_minimum_node_count(patch: MonkeyPatch) -> None:
    """The leader and the state machine judge a search query's quorum by its residents alone."""
    open_query = QueryTable.open_query

    def forget_minimum(table: QueryTable, entry, *arguments) -> None:
        if entry.plan.is_search:
            entry = msgspec.structs.replace(entry, minimum_node_count=1)
        open_query(table, entry, *arguments)

    patch.setattr(QueryTable, "open_query", forget_minimum)


def seal_during_outage(patch: MonkeyPatch) -> None:
    """Neither the leader nor the state machine applies the outage limit."""
    patch.setattr(OutageGate, "_must_wait", lambda *_: False)
    patch.setattr(Query, "max_unreachable_count", property(lambda query: query.eligible_count))


def count_unreachable_residents_as_offline(patch: MonkeyPatch) -> None:
    classify_nodes = query_table.classify_nodes
    patch.setattr(
        query_table, "classify_nodes", lambda _, is_late: classify_nodes(~is_late, is_late)
    )


def charge_partly_funded_resident(patch: MonkeyPatch) -> None:
    """Fund jobs by the rule of format 1, but keep refusals final, which is another invariant."""
    patch.setattr(funding.Funding, "_fund_residents", Format1Funding._fund_residents)


def fund_each_query_in_flight_alone(patch: MonkeyPatch) -> None:
    patch.setattr(Job, "unsealed_rho_units", 0)


def keep_queries_after_rejected_move(patch: MonkeyPatch) -> None:
    patch.setattr(query_table, "_starts_at_incumbent", lambda _plan, _job: True)


def ignore_expired_leases(patch: MonkeyPatch) -> None:
    patch.setattr("choiceledger.consensus.leases.has_lease_expired", lambda *_: False)


def outgrow_leased_membership(patch: MonkeyPatch) -> None:
    patch.setattr("choiceledger.consensus.leases.Lease.require_overlap", lambda *_: None)


def answer_from_the_newest_store(patch: MonkeyPatch) -> None:
    patch.setattr(Readiness, "get_version", lambda ready, _: DiaryVersion(ready.store, ready.rows))


def omit_minimum_charge(patch: MonkeyPatch) -> None:
    patch.setattr(Accounts, "minimum_charge", property(lambda _: 0, lambda *_: None))


def displace_job_that_has_spent(patch: MonkeyPatch) -> None:
    patch.setattr(Job, "is_idle", property(lambda job: job.state is JobState.PAUSED))


def append_job_before_upgrade(patch: MonkeyPatch) -> None:
    patch.setattr(CommandRouter, "_needs_upgrade", lambda _router, _command: False)


def upgrade_despite_outdated_operator(patch: MonkeyPatch) -> None:
    patch.setattr(PeerMonitor, "list_outdated_operators", lambda _monitor: [])


def charge_twice_after_failover(patch: MonkeyPatch) -> None:
    """A new leader seals an inherited query again, and the state machine accepts that."""
    unmask_query, seal_cohort = QueryPipeline._unmask_query, QueryTable.seal_cohort

    def seal_again(pipeline: QueryPipeline, job, query, seal: Seal, time_ms: int):
        if pipeline.proposed_index:
            return unmask_query(pipeline, job, query, seal, time_ms)
        entry = CohortSealed(
            query.index,
            BitMap().serialize(),
            BitMap(seal.node_indices).serialize(),
            compute_session_digest(query.session_indices[seal.node_indices]),
            seal.masked_sum,
            query.entry.time_ms,
        )
        pipeline.propose_entry(entry)
        return None

    def accept_repeated_seal(table: QueryTable, entry: CohortSealed) -> None:
        if query := table._jobs.find_query(entry.query_index):
            query.seal = None
        seal_cohort(table, entry)

    patch.setattr(QueryPipeline, "_unmask_query", seal_again)
    patch.setattr(QueryTable, "seal_cohort", accept_repeated_seal)


MAX_SEED_COUNT = 1000
