"""What the ledger merges after a forced recovery, from old, repeated or late copies."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from choiceledger.ledger import entries
from choiceledger.ledger.outcomes import ErrorCode
from tests.ledger.harness import ALLOWANCE, NODE_SIZE, get_key
from tests.ledger.restorable_ledger import RestorableLedger


@pytest.fixture
def lost():
    return RestorableLedger()


def test_charges_of_both_logs_add_up_once(lost):
    lost.charge_everyone(5)
    restored = lost.create_backup().force_recovery(1)
    lost.charge_everyone(7)
    outdated = lost.read_history(0)
    lost.charge_everyone(11)
    restored.charge_everyone(13)
    for history in (outdated, lost.read_history(0), lost.read_history(0), outdated):
        restored.return_histories(history)
        restored.restore_from_snapshot()
    assert restored.spent[:2].tolist() == [5 + 7 + 11 + 13, 5 + 13]
    assert restored.state.histories.get_returned_charge(0) == 7 + 11
    assert not restored.state.histories.has_effect(lost.read_history(0))


def test_returned_charge_makes_a_running_job_refuse_the_resident(lost):
    restored = lost.create_backup().force_recovery(1)
    lost.charge_everyone(ALLOWANCE - 15)
    restored.submit_job("job", 60)
    restored.run_step("job", 10)
    restored.return_histories(lost.read_history(0))
    restored.run_step("job", 10)
    assert (restored.spent[0], list(restored.get_job().refused)) == (ALLOWANCE - 5, [0])


def test_copy_cannot_change_the_charges_since_the_latest_forced_recovery(lost):
    lost.force_recovery(1).charge_everyone(5)
    lost.return_histories(entries.ResidentHistory(get_key(0), {1: 50, 2: 50}))
    assert lost.spent[0] == 5


def test_lost_grant_and_revocation_both_return(lost):
    restored = lost.create_backup().force_recovery(1)
    lost.grant_consent(0, 40)
    lost.revoke_consent(0)
    restored.return_histories(lost.read_history(0))
    assert restored.describe_consent() == (True, 40)
    for version in (1, 2):
        assert restored.grant_consent(0, version=version).error is ErrorCode.VERSION_CONFLICT
    restored.grant_consent(0, 30)
    restored.return_histories(lost.read_history(0))
    assert restored.describe_consent() == (False, 30)


def test_consent_that_was_given_again_after_the_backup_returns(lost):
    lost.revoke_consent(0)
    outdated, restored = lost.read_history(0), lost.create_backup().force_recovery(1)
    lost.grant_consent(0, 40)
    restored.return_histories(lost.read_history(0))
    restored.return_histories(outdated, node_index=1)
    assert restored.describe_consent() == (False, 40)


@pytest.mark.parametrize("revoking_log", ["backup", "lost", "restored"])
def test_old_grant_undoes_no_revocation(lost, revoking_log):
    restored = lost.create_backup()
    for _ in range(3):
        lost.grant_consent(0, 40)
    outdated = lost.read_history(0)
    lost.revoke_consent(0)
    restored = (lost if revoking_log == "backup" else restored).create_backup().force_recovery(1)
    if revoking_log == "lost":
        restored.return_histories(lost.read_history(0))
    elif revoking_log == "restored":
        restored.revoke_consent(0)
    restored.return_histories(outdated, node_index=1)
    assert restored.describe_consent()[0]


def test_replayed_grant_does_not_outlast_the_lost_revocation_that_followed_it(lost):
    restored = lost.create_backup().force_recovery(1)
    grant_index = lost.grant_consent(0, 40).index
    lost.revoke_consent(0)
    restored.commit_entry(entries.decode_entry(lost.payloads[grant_index]))
    restored.return_histories(lost.read_history(0))
    assert restored.describe_consent() == (True, 40)


def test_grant_that_never_saw_a_revocation_does_not_end_it(lost):
    second = lost.create_backup().force_recovery(1)
    lost.revoke_consent(0)
    second.grant_consent(0, 40)
    lost.force_recovery(2).return_histories(second.read_history(0))
    assert lost.describe_consent() == (True, ALLOWANCE)


def test_history_waits_for_an_enrolment_that_the_backup_lacks(lost):
    restored, row = lost.create_backup().force_recovery(1), 2 * NODE_SIZE
    lost.enrol_residents(0, [row])
    lost.charge_everyone(7)
    lost.grant_consent(row, 40)
    lost.revoke_consent(row)
    for _ in range(2):
        restored.return_histories(lost.read_history(row))
    restored.restore_from_snapshot()
    restored.enrol_residents(1, [row])
    assert (restored.describe_consent(row), restored.spent[row]) == ((True, 40), 7)
    assert not restored.state.histories.unenrolled_histories


def test_malformed_history_changes_nothing(lost):
    restored = lost.create_backup().force_recovery(1)
    lost.charge_everyone(7)
    lost.grant_consent(0, 40)
    history, grant = lost.read_history(0), lost.read_history(0).grant
    message = grant.request.message.replace(lost.state.genesis_hash.hex().encode(), b"00")
    for malformed in (
        replace(history, public_key=get_key(1)),
        replace(history, revocation=grant),
        replace(history, grant=replace(grant, request=replace(grant.request, message=message))),
        replace(history, grant=replace(grant, request=replace(grant.request, message=b"{"))),
    ):
        outcome = restored.apply_statement(0, entries.HistoriesReturned((history, malformed)))
        assert outcome.error is ErrorCode.INVALID and not restored.spent.any()


def test_earlier_format_takes_nothing_back_until_it_is_upgraded():
    ledger = RestorableLedger(format_version=4)
    ledger.charge_everyone(5)
    entry = entries.HistoriesMerged("admin", (entries.ResidentHistory(get_key(0), {0: 12}),))
    assert ledger.force_recovery(1).apply_entry(entry).error is ErrorCode.UPGRADE_REQUIRED
    ledger.commit_entry(entries.FormatUpgraded(5, 0))
    ledger.commit_entry(entry)
    assert ledger.spent[0] == 12


@pytest.mark.parametrize("seed", range(40))
def test_random_restores_keep_every_charge_and_the_last_revocation(seed):
    """The model is what really happened to one resident, in whichever log."""
    generator, ledger = random.Random(seed), RestorableLedger()
    backups, copies, final_copies = [ledger.create_backup()], [], []
    spent, last_action, recovery_number = 0, "grant", 0
    for _ in range(30):
        action = generator.choice(["charge", "grant", "revoke", "backup", "vouch", "return"])
        if action == "charge":
            before = int(ledger.spent[0])
            ledger.charge_everyone(generator.randint(1, 3))
            spent += int(ledger.spent[0]) - before
        elif action == "grant":
            last_action = action
            ledger.grant_consent(0)
        elif action == "revoke":
            last_action = action
            ledger.revoke_consent(0)
        elif action == "backup":
            backups.append(ledger.create_backup())
        elif action == "vouch":
            final_copies.append(ledger.read_history(0))
            recovery_number += 1
            ledger = generator.choice(backups).create_backup().force_recovery(recovery_number)
        elif copies:
            ledger.return_histories(generator.choice(copies))
        copies.append(ledger.read_history(0))
        assert ledger.spent[0] <= spent
    copies += final_copies
    generator.shuffle(copies)
    for history in copies:
        ledger.return_histories(history)
    assert ledger.spent[0] == spent
    assert ledger.describe_consent()[0] or last_action == "grant"


def test_allowance_and_revocation_belong_to_a_key_and_not_to_a_person(lost):
    """Nothing on the ledger links two keys of one person, so hosts must keep the first one."""
    lost.charge_everyone(7)
    lost.revoke_consent(0)
    lost.enrol_residents(0, [0], key_offset=1000)
    lost.enrol_residents(1, [0], id_prefix="other")
    assert len(lost.state.consent) == 2 * NODE_SIZE, "a known identifier or key gets no new row"
    lost.enrol_residents(1, [0], key_offset=1000)
    assert (lost.describe_consent(0), lost.spent[0]) == ((True, ALLOWANCE), 7)
    assert (lost.describe_consent(-1), lost.spent[-1]) == ((False, ALLOWANCE), 0)


def test_erasure_binds_the_node_that_has_the_resident_but_only_after_a_forced_recovery(lost):
    restored = lost.create_backup()
    lost.apply_statement(0, entries.DiariesErased(("r0",)))
    assert lost.state.histories.select_changed_rows(np.arange(5), 0).tolist() == [0]
    restored.return_histories(lost.read_history(0), node_index=1)
    assert not restored.state.registry.nodes[0].erased_indices
    restored.force_recovery(1).return_histories(lost.read_history(0), node_index=1)
    restored.charge_everyone(7)
    assert restored.state.registry.nodes[0].erased_indices == (0,)
    assert restored.spent[:2].tolist() == [0, 7]


def test_changed_rows_are_complete_beyond_the_recent_changes_and_after_a_snapshot(monkeypatch):
    monkeypatch.setattr(
        "choiceledger.ledger.residents.resident_histories._MAX_RECENT_CHANGE_COUNT", 2
    )
    ledger, indices = RestorableLedger(), []
    for row in range(6):
        indices.append(ledger.state.applied_index)
        ledger.revoke_consent(row)
        for first_row, index in enumerate(indices):
            rows = ledger.state.histories.list_changed_rows(index)
            assert sorted(rows) == list(range(first_row, row + 1))
        if row == 3:
            ledger.restore_from_snapshot()
