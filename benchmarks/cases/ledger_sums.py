"""Sums with valid check words, for ledgers that are written without nodes."""

import numpy as np

from choiceledger.ledger.cohorts import compute_cohort_checksum, compute_session_checksum
from choiceledger.ledger.legacy.results import has_checksums
from choiceledger.privacy.checksums import append_checksum


def create_masked_sum(job, cohort, session_indices, words=(0,)):
    """cohort flags the residents in the sum."""
    if not has_checksums(job):
        return np.array([*words, 0, 0], "<u8").tobytes()
    cohort_checksum = compute_cohort_checksum(np.flatnonzero(cohort))
    check_words = 0, cohort_checksum, compute_session_checksum(session_indices)
    return append_checksum(np.array([*words, *check_words], "<u8")).tobytes()


def create_released_sums(job, words):
    """Return the sums of the job's sealed query."""
    cohort, words = np.flatnonzero(job.cohort), [word % 2**64 for word in words]
    if has_checksums(job):
        return append_checksum(np.array(words, "<u8"), len(cohort)).tobytes()
    return np.array([*words, len(cohort), compute_cohort_checksum(cohort)], "<u8").tobytes()
