"""A node's history of its own and its residents' presence, and the weights that follow from it.

The leader samples the consortium every PRESENCE_INTERVAL_MS and announces its running tally. The
node was present at the samples that it heard on time while it was ready, and absent at all others,
whether it was cut off, frozen or stopped. Outages and periods without a leader have no samples.
Nothing here depends on a diary.
"""

import logging
import math
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from choiceledger.protocol.presence import PRESENCE_INTERVAL_MS, PresenceTally
from choiceledger.queries.absence import REPLICATE_COUNT, Weighting
from choiceledger.queries.node_weights import MAX_ABSENCE_PERCENT, MAX_WEIGHT, WeightCalibration
from choiceledger.transport.files import write_file_atomically

logger = logging.getLogger(__name__)

PRESENCE_FILE_NAME = "presence.json"
# Every history starts with 10 minutes of presence, which shrinks its weight toward 1.
_PRIOR_SAMPLE_COUNT = 600_000 / PRESENCE_INTERVAL_MS
# A sample counts half after a week.
_DECAY_PER_SAMPLE = 0.5 ** (PRESENCE_INTERVAL_MS / (7 * 86_400_000))
# A node that was frozen reads one tally late and the following ones at once.
_MIN_GAP_MS, _MAX_GAP_MS = 0.1 * PRESENCE_INTERVAL_MS, 1.5 * PRESENCE_INTERVAL_MS

_Count = Annotated[float, msgspec.Meta(ge=0, le=1e9)]


class PresenceRecord(msgspec.Struct):
    """The stored history. Counts are numbers of samples, and decay.

    Attributes:
        present_count, absent_count: the samples at which the node was present, and was not.
        offline_counts: by resident identifier, the part of present_count spent offline, if any.
        term, tally: the last that the node has counted; tally is None until it is first ready.
    """

    format_version: Literal[1]
    present_count: _Count = 0.0
    absent_count: _Count = 0.0
    offline_counts: dict[str, _Count] = {}
    term: int = 0
    tally: PresenceTally | None = None


class PresenceHistory:
    def __init__(self, record: PresenceRecord | None = None) -> None:
        self._record = record or PresenceRecord(1)
        self._resident_ids = list(self._record.offline_counts)
        self._offline_counts = np.array(list(self._record.offline_counts.values()))
        self._last_message_ms = -math.inf

    @property
    def absence_percent(self) -> int:
        record = self._record
        sample_count = _PRIOR_SAMPLE_COUNT + record.present_count + record.absent_count
        return min(round(100 * record.absent_count / sample_count), MAX_ABSENCE_PERCENT)

    def set_residents(self, resident_ids: Sequence[str]) -> None:
        """Order the history as the store's rows, and forget all other residents."""
        counts = self.create_record().offline_counts
        self._resident_ids = list(resident_ids)
        self._offline_counts = np.array([counts.get(each, 0.0) for each in resident_ids])

    def create_record(self) -> PresenceRecord:
        pairs = zip(self._resident_ids, self._offline_counts.tolist(), strict=True)
        counts = {resident_id: count for resident_id, count in pairs if resident_id and count}
        return msgspec.structs.replace(self._record, offline_counts=counts)

    def record_tally(
        self, term: int, tally: PresenceTally, is_online: NDArray[np.bool_] | None, now_ms: float
    ) -> None:
        """Count the samples since the last tally. is_online is None unless the node is ready."""
        record, previous = self._record, self._record.tally
        if previous is None:
            if is_online is None:
                return
            previous = tally
        elif term != record.term:
            previous = PresenceTally()
        elif tally.sequence_number <= previous.sequence_number:
            return
        is_on_time = _MIN_GAP_MS < now_ms - self._last_message_ms < _MAX_GAP_MS
        record.term, record.tally, self._last_message_ms = term, tally, now_ms
        if (sample_count := tally.sample_count - previous.sample_count) <= 0:
            return
        record.absent_count += sample_count
        if is_on_time and is_online is not None:
            record.absent_count -= 1
            record.present_count += 1
            self._offline_counts += ~is_online
        decay = _DECAY_PER_SAMPLE**sample_count
        record.present_count *= decay
        record.absent_count *= decay
        self._offline_counts *= decay

    def count_represented(self, rows: NDArray[np.int64]) -> float:
        """Return the number of offline residents that the histories of rows predict."""
        return float((self._compute_weights()[rows] - 1).sum())

    def create_weighting(
        self,
        rows: NDArray[np.int64],
        eligible_count: int,
        calibration: WeightCalibration,
        random_bytes: bytes,
    ) -> Weighting:
        """Return a weighting, by store row, in which rows stand for eligible_count residents.

        random_bytes holds REPLICATE_COUNT fresh, secret bytes.
        """
        weights = self._compute_weights()
        if len(rows):
            weights *= eligible_count / weights[rows].sum()
        node_weight, replicate_factor = calibration.compute_node_factors(self.absence_percent)
        replicate_factor *= eligible_count >= calibration.min_replicate_count
        signs = 1.0 - 2 * (np.frombuffer(random_bytes, np.uint8, REPLICATE_COUNT) & 1)
        return Weighting(np.minimum(node_weight * weights, MAX_WEIGHT), replicate_factor * signs)

    def _compute_weights(self) -> NDArray[np.float64]:
        present_count = _PRIOR_SAMPLE_COUNT + self._record.present_count
        weights: NDArray[np.float64] = 1 / np.maximum(
            1 - self._offline_counts / present_count, 1 / MAX_WEIGHT
        )
        return weights


def read_presence(path: Path) -> PresenceRecord | None:
    """Return None if the history is missing or corrupt: the node then starts a new one."""
    try:
        return msgspec.json.decode(path.read_bytes(), type=PresenceRecord)
    except FileNotFoundError:
        return None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        logger.warning("Starting a new presence history, because %s is corrupt: %s", path, error)
        return None


def write_presence(path: Path, record: PresenceRecord) -> None:
    write_file_atomically(path, msgspec.json.encode(record))
