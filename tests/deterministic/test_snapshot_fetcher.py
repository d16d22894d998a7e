"""A wiped operator's choice between replaying its log and copying a snapshot."""

from types import SimpleNamespace

import pytest

from choiceledger.operator.storage.snapshot_transfer import SnapshotFetcher


@pytest.mark.parametrize("initial_indices", [{}, {"peer": 5000}], ids=["no_offer", "offer"])
def test_replay_stays_suspended_through_a_short_gap_in_heartbeats(initial_indices):
    indices = dict(initial_indices)
    replica = SimpleNamespace(last_index=0, commit_index=0, is_recovered=False)
    ledger = SimpleNamespace(now_ms=0, replica=replica, state=SimpleNamespace(applied_index=0))
    peers = SimpleNamespace(get_snapshot_indices=lambda: indices)
    fetcher = SnapshotFetcher(ledger, peers, send=None, lag_entry_count=3000)
    fetcher.tick()
    replica.last_index = replica.commit_index = 1000
    if indices:
        ledger.now_ms += 60_000
        fetcher.tick()
        indices.clear()

    ledger.now_ms += 2000
    fetcher.tick()
    assert ledger.is_replay_suspended

    ledger.now_ms += 4000
    fetcher.tick()
    assert not ledger.is_replay_suspended


def test_replay_stays_suspended_between_recovery_and_the_commit_of_the_offered_entry():
    replica = SimpleNamespace(last_index=5000, commit_index=4990, is_recovered=True, leader_name="")
    ledger = SimpleNamespace(now_ms=0, replica=replica, state=SimpleNamespace(applied_index=0))
    peers, recipients = SimpleNamespace(get_snapshot_indices=lambda: {"peer": 5000}), []
    fetcher = SnapshotFetcher(ledger, peers, lambda name, _: recipients.append(name), 3000)
    fetcher.tick()
    assert ledger.is_replay_suspended and not recipients

    replica.commit_index = 5000
    fetcher.tick()
    assert recipients == ["peer"]
