import msgspec
import numpy as np
import pytest

from choiceledger.ledger import entries
from choiceledger.ledger.cohorts import encode_indices
from choiceledger.ledger.encoding import decode_record, encode_record
from choiceledger.ledger.faults import FaultTable
from choiceledger.ledger.outcomes import ErrorCode
from tests.ledger.harness import Ledger

MINUTE_MS, DAY_MS = 60_000, 86_400_000


@pytest.fixture
def ledger():
    return Ledger()


def record_fault(ledger, query_index, time_ms):
    return ledger.apply_entry(entries.FaultRecorded("node-0", "answer", query_index, time_ms)).error


def end_quarantine(ledger, time_ms, administrator=""):
    count = ledger.state.faults.histories["node-0"].fault_count
    ledger.commit_entry(entries.QuarantineEnded("node-0", count, administrator, time_ms))


def get_end_ms(ledger):
    return ledger.state.faults.histories["node-0"].quarantine_end_ms


def flip_bit(content, index):
    return (int.from_bytes(content) ^ 1 << index).to_bytes(len(content))


def test_seal_or_step_with_any_flipped_bit_has_no_effect(ledger):
    ledger.submit_job()
    ledger.open_query()
    for create_entry, name in ((ledger.create_seal, "masked_sum"), (ledger.create_step, "sums")):
        entry, spent = create_entry(), ledger.spent.copy()
        for index in range(8 * len(words := getattr(entry, name))):
            corrupt = msgspec.structs.replace(entry, **{name: flip_bit(words, index)})
            assert ledger.apply_entry(corrupt).error is ErrorCode.CORRUPT
        assert (ledger.spent == spent).all() and not ledger.get_job().steps
        ledger.commit_entry(entry)


def test_seal_of_other_residents_than_the_nodes_summed_charges_nobody(ledger):
    ledger.submit_job()
    ledger.open_query()
    rows = np.flatnonzero(ledger.get_job().query.eligible)
    seal = ledger.create_seal(cohort_delta=encode_indices(rows[1:]))
    assert ledger.apply_entry(seal).error is ErrorCode.CORRUPT
    assert not ledger.spent.any()


def test_only_faults_in_two_queries_within_a_day_start_a_quarantine(ledger):
    assert record_fault(ledger, 1, 0) is None
    assert record_fault(ledger, 1, 1) is ErrorCode.STALE
    assert record_fault(ledger, 2, DAY_MS) is None
    assert not ledger.state.faults.quarantined_names
    assert record_fault(ledger, 3, 2 * DAY_MS - 1) is None
    assert record_fault(ledger, 4, 2 * DAY_MS) is ErrorCode.STALE
    restored = decode_record(encode_record(ledger.state.faults), FaultTable)
    assert restored.quarantined_names == ledger.state.faults.quarantined_names == {"node-0"}


def test_quarantines_double_up_to_a_day_until_an_administrator_ends_one(ledger):
    record_fault(ledger, 1, time_ms := 0)
    minutes = []
    for query_index in range(2, 12):
        record_fault(ledger, query_index, time_ms)
        minutes.append((get_end_ms(ledger) - time_ms) / MINUTE_MS)
        end_quarantine(ledger, time_ms := get_end_ms(ledger))
    assert minutes == [10, 20, 40, 80, 160, 320, 640, 1280, 1440, 1440]
    end_quarantine(ledger, time_ms, "administrator")
    assert not ledger.state.faults.list_summaries(time_ms)
    record_fault(ledger, 20, time_ms)
    assert get_end_ms(ledger) is None
    record_fault(ledger, 21, time_ms)
    assert get_end_ms(ledger) == time_ms + 10 * MINUTE_MS


def test_delayed_reinstatement_does_not_end_a_later_quarantine(ledger):
    for query_index in (1, 2):
        record_fault(ledger, query_index, 0)
    stale = entries.QuarantineEnded("node-0", 1, "administrator", 0)
    assert ledger.apply_entry(stale).error is ErrorCode.STALE
    assert get_end_ms(ledger) is not None
