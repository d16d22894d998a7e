"""Validates the check words that follow a query's sums. See docs/corruption.md."""

import numpy as np
from numpy.typing import NDArray

from choiceledger.ledger.cohorts import compute_session_checksum
from choiceledger.ledger.entries import CohortSealed
from choiceledger.ledger.jobs.records import Job, Query
from choiceledger.ledger.outcomes import ErrorCode, require
from choiceledger.privacy.checksums import has_valid_checksum
from choiceledger.privacy.masked_vectors import (
    CHECK_WORD_COUNT,
    COHORT_INDEX,
    SESSIONS_INDEX,
    read_check_word,
)


class CheckWords:
    """A seal has sealed_count check words. The first masked_count of them are masked."""

    sealed_count = CHECK_WORD_COUNT
    masked_count = 1
    error_code = ErrorCode.CORRUPT

    def count_masked_words(self, query: Query) -> int:
        """Return the length of the query's masks, and of its unmasked sums."""
        return query.entry.plan.word_count + self.masked_count

    def validate_seal(
        self, entry: CohortSealed, cohort_checksum: int, session_indices: NDArray[np.int64]
    ) -> None:
        words, session_checksum = entry.masked_sum, compute_session_checksum(session_indices)
        for name, is_valid in (
            ("masked sum", has_valid_checksum(np.frombuffer(words, "<u8"))),
            ("cohort", read_check_word(words, COHORT_INDEX) == cohort_checksum),
            ("list of nodes", read_check_word(words, SESSIONS_INDEX) == session_checksum),
        ):
            require(
                is_valid,
                self.error_code,
                f"the {name} of query {entry.query_index} does not match its checksum",
            )

    def match_sums(self, job: Job, sums: bytes) -> bool:
        """Return whether sums can be the unmasked result of the job's sealed query."""
        assert job.query is not None and job.query.seal is not None
        return len(sums) == 8 * self.count_masked_words(job.query) and self._match_cohort(
            sums, job.query.seal.cohort_size, job.cohort_checksum
        )

    def _match_cohort(self, sums: bytes, cohort_size: int, cohort_checksum: int) -> bool:
        return has_valid_checksum(np.frombuffer(sums, "<i8"), cohort_size)
