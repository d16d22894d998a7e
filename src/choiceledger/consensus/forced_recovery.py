"""The number of a forced recovery, and the terms that follow it.

A forced recovery must outrank every earlier one, including those that a restored backup has never
seen. Its number is therefore a time in seconds, or the successor of the highest known number if
that is greater. It starts a range of TERMS_PER_RECOVERY terms, so Raft's comparison of terms orders
the ledgers, even if the recovered disks have forgotten some terms.

The upper half of the range is for a forced recovery that relies on restored backups. The term is
durable and reaches every later leader, so the first entry after the forced recovery records that
too.
"""

TERMS_PER_RECOVERY = 10**9
# A term must fit in SQLite's signed 64-bit integer.
MAX_RECOVERY_NUMBER = 9 * 10**9

_RESTORED_TERM_OFFSET = TERMS_PER_RECOVERY // 2
_ORIGIN_SECONDS = 1_767_225_600  # 2026-01-01 UTC


def compute_recovery_number(time_ms: int, known_number: int) -> int:
    return max(time_ms // 1000 - _ORIGIN_SECONDS, known_number + 1)


def get_recovery_number(term: int) -> int:
    """Return the number of the latest forced recovery up to term, or 0."""
    return term // TERMS_PER_RECOVERY


def compute_first_term(recovery_number: int, is_restored: bool) -> int:
    return recovery_number * TERMS_PER_RECOVERY + is_restored * _RESTORED_TERM_OFFSET


def is_restored_term(term: int) -> bool:
    """Return whether the latest forced recovery up to term relied on restored backups."""
    return term % TERMS_PER_RECOVERY >= _RESTORED_TERM_OFFSET
