"""Replaced links and yearly increases, also across a restore."""

import msgspec
import pytest

from choiceledger.ledger import entries
from choiceledger.ledger.outcomes import ErrorCode
from choiceledger.ledger.residents.increases import DAY_MS, YEAR_MS
from tests.ledger.harness import RULE, Ledger, get_key
from tests.ledger.restorable_ledger import RestorableLedger


@pytest.fixture
def ledger():
    return RestorableLedger()


def grant_increase(ledger, row=0, **fields):
    fields = {"yearly_epsilon": 1.0, "next_increase_at_ms": YEAR_MS} | fields
    return ledger.grant_consent(row, 100, **fields)


def increase_allowances(ledger, time_ms):
    ledger.commit_entry(entries.AllowancesIncreased(time_ms, ((1.0, 10),)))
    return ledger.state.consent["allowance"][:3].tolist()


def test_new_link_keeps_the_rule_the_revocation_and_the_spending(ledger):
    ledger.charge_everyone(7)
    ledger.grant_consent(0, 40)
    ledger.revoke_consent(0)
    index = ledger.replace_link(0, 1).index
    ledger.restore_from_snapshot()
    assert (ledger.describe_consent(), ledger.spent[0]) == ((True, 40), 7)
    for send_request in (ledger.grant_consent, ledger.revoke_consent):
        assert send_request(0, public_key=get_key(0)).error is ErrorCode.LINK_REPLACED
    [replacement] = ledger.state.list_link_replacements(0)
    assert (replacement.commit_index, replacement.renewal_index) == (index, None)
    renewal_index = ledger.grant_consent(0, 50).index
    assert ledger.state.list_link_replacements(0)[0].renewal_index == renewal_index
    assert len(ledger.state.list_request_indices(ledger.get_link_key(0))) == 3


def test_only_the_residents_node_issues_a_link_with_a_new_key_and_a_later_time(ledger):
    ledger.revoke_consent(10**6 + 9)
    assert ledger.replace_link(0, 2).error is ledger.replace_link(0, 2).error is None
    assert ledger.replace_link(0, 4).error is None
    for row, number in ((0, 2), (0, 3), (1, 4), (1, 9), (1, 5 - 10**6)):
        statement = entries.LinkReplaced(f"r{row}", get_key(10**6 + number), abs(number))
        assert ledger.apply_statement(0, statement).error is ErrorCode.STALE
    foreign = entries.LinkReplaced("r0", get_key(10**7), 99)
    assert ledger.apply_statement(1, foreign).error is ErrorCode.UNKNOWN_RESIDENT
    ledger.enrol_residents(1, [10**6 + 2])
    assert (len(ledger.state.consent), len(ledger.state.list_link_replacements(0))) == (600, 2)


def test_earlier_format_has_neither():
    ledger = Ledger(format_version=4)
    assert ledger.replace_link(0, 1).error is ErrorCode.UPGRADE_REQUIRED
    assert grant_increase(ledger).error is ErrorCode.UPGRADE_REQUIRED


def test_link_and_its_changes_return_after_a_restore(ledger):
    restored = ledger.create_backup().force_recovery(1)
    for row in (0, 1, 2):
        ledger.replace_link(row, row + 1)
    ledger.grant_consent(0, 40)
    restored.revoke_consent(1, public_key=ledger.get_link_key(1))
    restored.replace_link(2, 9)
    for _ in range(2):
        restored.return_histories(*map(ledger.read_history, range(3)))
    assert [restored.describe_consent(row) for row in (0, 1)] == [(False, 40), (True, 100)]
    assert [restored.get_link_key(row) for row in range(3)] == [
        get_key(10**6 + x) for x in (1, 2, 9)
    ]
    assert restored.grant_consent(1, public_key=get_key(1)).error is ErrorCode.LINK_REPLACED
    assert restored.read_history(1).revocation


def test_returned_grant_that_precedes_a_replacement_is_no_renewal(ledger):
    restored = ledger.create_backup().force_recovery(1)
    for row in (0, 1):
        ledger.grant_consent(row, 40)
        ledger.revoke_consent(row)
        ledger.replace_link(row, row + 1)
    ledger.grant_consent(1, 50)
    restored.return_histories(*map(ledger.read_history, range(2)))
    replacements = [restored.state.list_link_replacements(row)[0] for row in (0, 1)]
    assert [each.renewal_index for each in replacements] == [None, restored.state.applied_index]


@pytest.mark.parametrize("has_own_grant", [False, True])
def test_grant_of_a_replaced_link_after_a_restore_ends_in_a_revocation(ledger, has_own_grant):
    restored, second = (ledger.create_backup().force_recovery(number) for number in (1, 2))
    for row in (0, 1):
        ledger.replace_link(row, row + 1)
        if has_own_grant:
            ledger.grant_consent(row, 40)
        assert restored.grant_consent(row, 7000).error is None
    restored.replace_link(1, 9)
    restored.grant_consent(1, 60)
    histories = list(map(ledger.read_history, range(2)))
    restored.return_histories(*histories)
    assert [restored.describe_consent(row)[0] for row in (0, 1)] == [True, False]
    second.return_histories(*map(restored.read_history, range(2)))
    assert [second.describe_consent(row)[0] for row in (0, 1)] == [True, False]
    assert restored.grant_consent(0, 30).error is None
    restored.return_histories(*histories)
    assert [restored.describe_consent(row) for row in (0, 1)] == [(False, 30), (False, 60)]


def test_increase_is_applied_once_a_year_until_a_revocation_or_an_expiry(ledger):
    for row, expires_at_ms in enumerate((None, None, 2 * YEAR_MS)):
        grant_increase(ledger, row, expires_at_ms=expires_at_ms)
    assert increase_allowances(ledger, YEAR_MS - 1) == [100] * 3
    assert increase_allowances(ledger, YEAR_MS) == [110] * 3
    assert increase_allowances(ledger, YEAR_MS + DAY_MS) == [110] * 3
    ledger.revoke_consent(1)
    ledger.restore_from_snapshot()
    assert increase_allowances(ledger, 2 * YEAR_MS) == [120, 110, 110]
    ledger.grant_consent(1, 110)
    for _ in range(2):
        assert increase_allowances(ledger, 9 * YEAR_MS) == [130, 110, 110]
    assert ledger.state.consent.get_rule(0).next_increase_at_ms == 10 * YEAR_MS
    assert not ledger.state.consent.increases.list_due_epsilons(10 * YEAR_MS - 1)


def test_restore_repeats_no_increase_and_a_returned_revocation_stops_it(ledger):
    for row in (0, 1):
        grant_increase(ledger, row)
    restored = ledger.create_backup().force_recovery(1)
    grant_increase(ledger, 2)
    ledger.revoke_consent(1)
    expected = increase_allowances(ledger, YEAR_MS)
    restored.return_histories(*map(ledger.read_history, range(3)))
    assert increase_allowances(restored, YEAR_MS) == expected == [110, 100, 110]


def test_host_cannot_enrol_an_increase(ledger):
    rule = msgspec.structs.replace(RULE, yearly_epsilon=1.0, next_increase_at_ms=0)
    statement = entries.ResidentsEnrolled(("new",), (get_key(999),), (0,), (rule,), (100,))
    assert ledger.apply_statement(0, statement).error is ErrorCode.INVALID
