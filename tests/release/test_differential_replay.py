"""Every entry of a released format has the outcome and the effect that it had in that release."""

import lzma
from pathlib import Path

import msgspec
import pytest

from choiceledger.consensus.entries import GENESIS_PREVIOUS_HASH, Membership, create_entry
from choiceledger.ledger import entries
from choiceledger.ledger.legacy import formats
from choiceledger.ledger.state import LedgerState
from tests.ledger.harness import MEMBERS
from tests.release.random_ledgers import MINIMUM_CHARGE, observe_state

# The commits that wrote formats 1 to 4.
RELEASES = ["9910925", "564bd18", "840798c", "4f6402e"]


def replay_ledgers(release):
    content = lzma.decompress(Path(__file__).with_name(f"ledgers-{release}.xz").read_bytes())
    for seed, records in enumerate(msgspec.msgpack.decode(content)):
        state = LedgerState()
        state.jobs.limits = entries.JobLimits(minimum_charge_rho_units=MINIMUM_CHARGE)
        for index, (payload, *expected) in enumerate(records, 1):
            membership = Membership(MEMBERS, 1, 0) if index == 1 else None
            previous_hash = state.applied_hash or GENESIS_PREVIOUS_HASH
            outcome = state.apply_entry(create_entry(previous_hash, index, 1, payload, membership))
            actual = [outcome.index, outcome.error, observe_state(state)]
            assert actual == expected, f"replay differs: {seed=}, {index=}, {outcome.message}"


@pytest.mark.parametrize("release", RELEASES)
def test_random_ledgers_replay_as_in_the_release(release):
    replay_ledgers(release)


@pytest.mark.parametrize("version", range(1, len(RELEASES) + 1))
def test_replay_under_the_next_formats_rules_is_caught(monkeypatch, version):
    monkeypatch.setattr(formats, f"Format{version}Rules", type(formats.create_rules(version + 1)))
    with pytest.raises(AssertionError, match="replay differs"):
        replay_ledgers(RELEASES[version - 1])
