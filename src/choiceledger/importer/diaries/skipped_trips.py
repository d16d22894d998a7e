"""Counts the trips that an import leaves out of one file, and refuses a biased remainder."""

import collections
import math
from collections.abc import Mapping

from choiceledger.importer.errors import InputProblems
from choiceledger.importer.merging.sorter import TripBlock

UNKNOWN_MODE_CAUSE = "unknown or missing mode"
# More incomplete trips than both limits have a systematic cause, and skipping them biases a sample.
_MAX_INCOMPLETE_SHARE = 0.1
_MAX_INCOMPLETE_COUNT = 10
# The share among one mode's trips, and the standard deviations by which chance may exceed it.
_MAX_INCOMPLETE_MODE_SHARE = 0.2
_MAX_MODE_DEVIATION = 3


class SkippedTrips:
    """Its checks add to problems.

    Attributes:
        counts: cause -> the number of trips left out.
        examples: cause -> a message that locates one trip, if the cause is a missing value.
        blocks: the trips' identifiers and dates or, without any, the readable values.
        withdrawn_blocks: the trips whose mode the file names and the mapping excludes.
        incomplete_mode_counts: chosen mode -> the number of its trips that lack a value.
        erased_count: the trips of residents whose diaries are erased. No other attribute has them.
    """

    def __init__(self, problems: InputProblems) -> None:
        self.counts = collections.Counter[str]()
        self.examples: dict[str, str] = {}
        self.blocks: list[TripBlock] = []
        self.withdrawn_blocks: list[TripBlock] = []
        self.incomplete_mode_counts = collections.Counter[str]()
        self.erased_count = 0
        self._problems = problems

    def check_incomplete_trips(self, kept_count: int) -> None:
        """Add the incomplete trips to problems if they are many, or if no trip was kept."""
        # An erasure must not make a file unfit for a recovery.
        kept_count += self.erased_count
        count = sum(self.counts[cause] for cause in self.examples)
        limit = max(_MAX_INCOMPLETE_COUNT, _MAX_INCOMPLETE_SHARE * (count + kept_count))
        if count > limit or not (kept_count or self._problems):
            for cause, example in self.examples.items():
                self._problems[cause] = (
                    f"{example} (trips: {self.counts[cause]:,}; {count:,} incomplete "
                    f"trips of {count + kept_count:,} are too many to skip)"
                )

    def check_incomplete_modes(self, kept_counts: Mapping[str, int]) -> None:
        """Add a mode to problems if so many of its trips are incomplete that it would look rare."""
        for mode, count in self.incomplete_mode_counts.items():
            trip_count = count + kept_counts.get(mode, 0)
            # As above, an erasure must not make a file unfit for a recovery.
            expected = _MAX_INCOMPLETE_MODE_SHARE * (trip_count + self.erased_count)
            deviation = math.sqrt(expected * (1 - _MAX_INCOMPLETE_MODE_SHARE))
            if count > max(_MAX_INCOMPLETE_COUNT, expected + _MAX_MODE_DEVIATION * deviation):
                cause = max(self.examples, key=self.counts.__getitem__)
                self._problems.setdefault(
                    cause,
                    f"{self.examples[cause]} ({count:,} incomplete trips of the "
                    f"{trip_count:,} that choose {mode} are too many to skip)",
                )
