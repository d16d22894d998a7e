import re

import pytest

from tests.deterministic import planted_bugs as bugs
from tests.deterministic.consensus_run import run_consensus_seed
from tests.deterministic.planted_bugs import MAX_SEED_COUNT
from tests.deterministic.restore_run import run_restore_seed
from tests.deterministic.scheduler import InvariantError
from tests.deterministic.system_run import run_system_seed


def run_seed_unless_plan_is_refused(operator_count, seed):
    """A stale plan that the ledger refuses ends the run before it can break a promise."""
    try:
        run_system_seed(operator_count, seed)
    except InvariantError as error:
        if not str(error).startswith("progress: job failed: the ledger cannot accept"):
            raise


@pytest.mark.parametrize(
    ("plant_bug", "run_seed", "expected_message"),
    [
        (bugs.acknowledge_before_fsync, run_system_seed, "P1"),
        (bugs.vote_without_recovery, run_system_seed, "P1"),
        (bugs.read_without_quorum, run_system_seed, "P5: stale read"),
        (bugs.release_share_before_seal_commits, run_system_seed, "P4: a mask share left"),
        (bugs.release_share_for_another_node_set, run_system_seed, "P4: a mask share is not"),
        (
            bugs.accept_plan_of_another_step,
            run_seed_unless_plan_is_refused,
            "P2: .*(diverged|the incumbent)",
        ),
        (bugs.include_revoked_resident, run_system_seed, "P3: a resident without consent"),
        (bugs.reuse_mask_after_node_restart, run_system_seed, "P4: one mask covers two values"),
        (bugs.use_noise_value_twice, run_system_seed, "P4: a noise value was used twice"),
        (bugs.seal_below_minimum_node_count, run_system_seed, "P4: the noise is less than"),
        (bugs.seal_during_outage, run_system_seed, "above its outage limit"),
        (bugs.count_unreachable_residents_as_offline, run_system_seed, "does not account for"),
        (bugs.charge_twice_after_failover, run_system_seed, "P4: a query was sealed and charged"),
        (bugs.charge_partly_funded_resident, run_system_seed, "cannot fund the whole job"),
        (bugs.fund_each_query_in_flight_alone, run_system_seed, "P4: .* is over the allowance"),
        (bugs.keep_queries_after_rejected_move, run_system_seed, "not start at the incumbent"),
        (bugs.answer_from_the_newest_store, run_system_seed, "P2: .* read version"),
        (bugs.omit_minimum_charge, run_system_seed, "P4: the charges are not"),
        (bugs.displace_job_that_has_spent, run_system_seed, "has spent was displaced"),
        (bugs.append_job_before_upgrade, run_system_seed, "precedes the upgrade"),
        (bugs.upgrade_despite_outdated_operator, run_system_seed, "an operator is outdated"),
        (bugs.read_before_first_commit, run_consensus_seed, "P5: stale read"),
        (bugs.recover_from_unrecovered_operators, run_consensus_seed, "P1"),
        (bugs.commit_addition_without_earlier_majority, run_consensus_seed, "stored by a majority"),
    ],
)
def test_planted_bug_is_caught(monkeypatch, plant_bug, run_seed, expected_message):
    plant_bug(monkeypatch)
    other_messages = []
    for seed in range(MAX_SEED_COUNT):
        try:
            run_seed(3, seed)
        except InvariantError as error:
            if re.search(expected_message, str(error)):
                return
            other_messages.append(str(error))  # Which invariant fails first depends on the seed.
    pytest.fail(f"no seed failed with {expected_message=}; {other_messages=}")


@pytest.mark.parametrize(
    ("plant_bug", "expected_message"),
    [
        (bugs.trust_restored_backups, "P1"),
        (bugs.ignore_expired_leases, "P1"),
        (bugs.outgrow_leased_membership, "P1"),
        (bugs.number_recovery_by_restored_log, "P1|progress"),
        (bugs.forget_recovery_at_new_incarnation, "progress"),
    ],
)
def test_planted_restore_bug_is_caught(monkeypatch, plant_bug, expected_message):
    plant_bug(monkeypatch)
    with pytest.raises(InvariantError, match=expected_message):
        for seed in range(MAX_SEED_COUNT):
            run_restore_seed(5, seed)
