import numpy as np
import pytest

from choiceledger.node.presence import (
    PresenceHistory,
    PresenceRecord,
    read_presence,
    write_presence,
)
from choiceledger.protocol.presence import PRESENCE_INTERVAL_MS, PresenceTally
from choiceledger.queries.node_weights import MAX_WEIGHT, WeightCalibration

ROWS, ONLINE = np.arange(2), np.ones(2, bool)
COMPLETE_SUMMARY = WeightCalibration()


class Leader:
    """Announces tallies to one node with two residents."""

    def __init__(self):
        self.term, self.tally, self.now_ms = 1, PresenceTally(), 0
        self.start_node(None)
        self.history.record_tally(self.term, self.tally, ONLINE, 0)

    def start_node(self, record, resident_ids=("a", "b")):
        self.history = PresenceHistory(record)
        self.history.set_residents(resident_ids)

    def take_samples(self, count, is_online=ONLINE, is_reachable=True, absent_share=0.0):
        for _ in range(count):
            self.now_ms += PRESENCE_INTERVAL_MS
            self.tally = self.tally.add_sample(absent_share)
            for delay_ms in (0, 1500) if is_reachable else ():
                self.history.record_tally(self.term, self.tally, is_online, self.now_ms + delay_ms)
        return self.tally

    def create_weighting(self, rows=ROWS, eligible_count=2, calibration=COMPLETE_SUMMARY):
        return self.history.create_weighting(rows, eligible_count, calibration, bytes(range(16)))

    def get_counts(self):
        record = self.history.create_record()
        return round(record.present_count), round(record.absent_count)


@pytest.mark.parametrize(("sample_count", "expected_ratio"), [(2, 1.02), (2000, 1.95)])
def test_weight_approaches_inverse_presence_as_the_history_grows(sample_count, expected_ratio):
    leader = Leader()
    leader.take_samples(sample_count)
    leader.take_samples(sample_count, np.array([False, True]))
    weights = leader.create_weighting(eligible_count=3).weights
    assert weights[0] / weights[1] == pytest.approx(expected_ratio, abs=0.01)
    assert weights.sum() == pytest.approx(3)


def test_weights_are_capped():
    leader = Leader()
    leader.start_node(PresenceRecord(1, 1e4, 1e6, {"a": 1e4}))
    calibration = WeightCalibration(intercept=9)
    assert leader.create_weighting(calibration=calibration).weights.max() == MAX_WEIGHT


def test_frozen_time_is_absence_although_its_tallies_arrive_afterwards():
    leader = Leader()
    leader.take_samples(3)
    for tally in [leader.take_samples(1, is_reachable=False) for _ in range(10)]:
        leader.history.record_tally(leader.term, tally, ONLINE, leader.now_ms)
    leader.take_samples(2)
    assert leader.get_counts() == (5, 10)


def test_outage_is_left_out_of_the_history():
    leader = Leader()
    leader.take_samples(1000, is_reachable=False, absent_share=0.33)
    leader.take_samples(1, absent_share=0.33)
    leader.take_samples(2)
    assert leader.get_counts() == (2, 0)


def test_unreliable_node_stands_for_absent_ones_in_weights_and_replicates():
    leader = Leader()
    leader.take_samples(3050, is_reachable=False)
    leader.take_samples(6900)
    assert leader.history.absence_percent == 30
    assert leader.create_weighting().weights == pytest.approx(1)
    weighting = leader.create_weighting(calibration=WeightCalibration(0.97, 0, 1, 3 / 7))
    assert weighting.weights == pytest.approx(0.97 / 0.7)
    assert weighting.replicate_factors * 0.97 / 0.7 == pytest.approx([1, -1] * 8)


def test_history_with_the_fields_of_an_earlier_version_is_read(tmp_path):
    content = '{"format_version":1,"absent_count":9,"mean_absent_count":2,"tally":[5,4,0.1,0.03]}'
    (path := tmp_path / "presence.json").write_text(content)
    assert read_presence(path) == PresenceRecord(1, absent_count=9, tally=PresenceTally(5, 4))


def test_history_survives_a_restart_a_new_leader_and_reordered_residents(tmp_path):
    leader, path = Leader(), tmp_path / "presence.json"
    leader.take_samples(10, np.array([False, True]))
    write_presence(path, leader.history.create_record())
    leader.term, leader.tally = 2, PresenceTally()
    leader.take_samples(6, is_reachable=False)
    leader.start_node(read_presence(path), ("c", "a"))
    leader.take_samples(3)
    assert leader.get_counts() == (12, 7)
    assert leader.history.create_record().offline_counts == {"a": pytest.approx(10, abs=0.01)}
    assert leader.create_weighting().weights.argmax() == 1


@pytest.mark.parametrize(
    "content", [b"", b'{"format_version": 2}', b'{"format_version": 1, "absent_count": -1}']
)
def test_corrupt_history_is_replaced(tmp_path, caplog, content):
    (path := tmp_path / "presence.json").write_bytes(content)
    assert read_presence(path) is None
    assert str(path) in caplog.text
