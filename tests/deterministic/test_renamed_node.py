"""A host returns under a new name, which the node without residents stands for."""

import msgspec
import pytest
from pyroaring import BitMap

from choiceledger.ledger import entries
from choiceledger.protocol.presence import RelayStatus
from tests.deterministic import fixtures
from tests.deterministic.actions import (
    RESIDENTS,
    count_moved_residents,
    declare_move,
    get_node_index,
    revoke_earlier_name,
    start_system,
    wait_until_finished,
)


@pytest.fixture
def system():
    return start_system()


def test_residents_move_if_the_earlier_name_is_revoked_last(system):
    system.nodes[5].import_store(fixtures.Store(2, RESIDENTS))
    assert count_moved_residents(system) == 0
    revoke_earlier_name(system)
    assert count_moved_residents(system) == len(RESIDENTS)


def test_outdated_store_stays_out_and_learns_its_erasures(system):
    erased = msgspec.structs.replace(RESIDENTS[0], is_erased=True)
    system.nodes[4].import_store(fixtures.Store(5, (erased, *RESIDENTS[1:])))
    system.run_for(3000)
    revoke_earlier_name(system)
    system.nodes[5].import_store(fixtures.Store(2, RESIDENTS))
    assert count_moved_residents(system) is None
    assert system.nodes[5].core.sync.erased_ids == {erased.resident_id}
    system.nodes[5].import_store(fixtures.Store(6, RESIDENTS))
    assert count_moved_residents(system) == len(RESIDENTS) - 1


@pytest.mark.parametrize("has_enrolled_keys", [False, True])
def test_erasure_that_the_earlier_name_never_reported_reaches_the_ledger(system, has_enrolled_keys):
    if has_enrolled_keys:
        system.nodes[5].core.sync.enrolled_keys = system.nodes[4].core.sync.enrolled_keys
    revoke_earlier_name(system)
    erased = msgspec.structs.replace(RESIDENTS[0], is_erased=True)
    system.nodes[5].import_store(fixtures.Store(2, (erased, *RESIDENTS[1:])))
    assert count_moved_residents(system) == len(RESIDENTS) - 1
    system.nodes[5].crash()
    system.nodes[5].store = fixtures.Store(3, RESIDENTS)
    system.nodes[5].start()
    assert count_moved_residents(system) == len(RESIDENTS) - 1
    assert system.nodes[5].core.sync.erased_ids == {erased.resident_id}


def test_store_with_new_keys_enrols_nobody_twice(system):
    rekeyed = [
        msgspec.structs.replace(each, public_key=each.public_key[::-1]) for each in RESIDENTS
    ]
    system.nodes[4].import_store(fixtures.Store(2, tuple(rekeyed)))
    system.run_for(3000)
    system.nodes[5].core.sync.enrolled_keys = system.nodes[4].core.sync.enrolled_keys
    revoke_earlier_name(system)
    system.nodes[5].import_store(fixtures.Store(3, tuple(rekeyed)))
    assert count_moved_residents(system) == len(RESIDENTS)


def test_move_counts_even_if_the_leader_never_sees_the_node_unready(system):
    revoke_earlier_name(system)
    system.run_for(12_000)
    system.filter_message = lambda _sender, _recipient, message: (
        not isinstance(message, RelayStatus)
    )
    system.nodes[5].import_store(fixtures.Store(2, RESIDENTS))
    system.wait_until(lambda: system.nodes[5].core.sync.readiness, "move")
    system.filter_message = lambda *_: True
    system.run_for(3000)
    assert system.find_leader().core.get_status().ready_resident_count == sum(fixtures.NODE_SIZES)


@pytest.mark.parametrize("new_count", [1, len(RESIDENTS)])
def test_backup_that_enrolled_new_residents_before_the_revocation_stays_out(system, new_count):
    added = [
        msgspec.structs.replace(
            each, resident_id=f"new-{each.resident_id}", public_key=each.public_key[::-1]
        )
        for each in RESIDENTS[:new_count]
    ]
    system.nodes[4].import_store(fixtures.Store(5, RESIDENTS))
    system.nodes[5].import_store(fixtures.Store(2, (*RESIDENTS, *added)))
    system.run_for(3000)
    revoke_earlier_name(system)
    system.run_for(12_000)
    assert system.nodes[5].core.sync.missing_import_counter == 5
    assert (system.nodes[5].core.sync.readiness.rows >= 0).sum() == new_count


def test_revocation_of_an_unrelated_node_enrols_no_erased_resident(system):
    erased = msgspec.structs.replace(
        RESIDENTS[0], resident_id="new", public_key=RESIDENTS[0].public_key[::-1], is_erased=True
    )
    system.nodes[5].import_store(fixtures.Store(2, (erased,)))
    revoke_earlier_name(system)
    system.run_for(12_000)
    assert len(system.promises.reference.consent) == sum(fixtures.NODE_SIZES)


def test_node_that_erased_its_copy_leaves_the_resident_to_the_node_with_the_diary(system):
    erased = msgspec.structs.replace(RESIDENTS[0], is_erased=True)
    system.nodes[3].import_store(fixtures.Store(2, (*fixtures.get_residents(3), erased)))
    revoke_earlier_name(system)
    system.run_for(12_000)
    system.nodes[5].import_store(fixtures.Store(2, RESIDENTS))
    assert count_moved_residents(system) == len(RESIDENTS)


@pytest.mark.parametrize("delay_ms", range(0, 400, 50))
def test_residents_move_in_mid_job_and_are_in_its_last_cohort(system, delay_ms):
    """The checkers judge every seal before, during and after the move."""
    submission = system.create_job(step_count=40, is_pipelined=True)
    system.commit_command(
        msgspec.structs.replace(submission, outage_limits=entries.OutageLimits(1, 1))
    )
    job = system.get_job(submission.job_id)
    system.wait_until(lambda: job.steps, "first step")
    system.run_for(delay_ms)
    system.nodes[5].import_store(fixtures.Store(2, RESIDENTS, diary_counter=2))
    system.nodes[4].crash()
    system.commit_command(entries.CredentialRevoked(system.nodes[4].name, "administrator"))
    rows = BitMap(system.promises.reference.consent.get_roster(get_node_index(system, 4)).values())
    assert job.job_id in system.promises.reference.jobs.active
    declare_move(system)
    wait_until_finished(system, job)
    assert job.steps[-1].unreachable_count == 0 < job.cohort[list(rows)].sum()
    assert (system.promises.counts["moves"], job.population.diary_version) == (1, 0)
