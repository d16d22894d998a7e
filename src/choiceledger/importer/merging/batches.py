"""Names batches, and decides which version of an identified trip the queries use.

An identifier counts within its batch. In a batch with global identifiers, a row also *supersedes*
every row of an earlier batch that has its resident and identifier. A superseded row stays in the
store, so that it returns when the later batch is removed, or replaced by one without that trip.
"""

import collections
import hashlib
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from choiceledger.dictionary.naming import compute_column_key
from choiceledger.importer.errors import InputError
from choiceledger.importer.merging.sources import Mask, Rows, SourcedRows
from choiceledger.importer.readers.table_files import COMPRESSION_SUFFIXES
from choiceledger.node.store.diary_store import TRIP_ID_COLUMN, StoredBatch

MAX_NAME_LENGTH = 128


def compute_batch_key(name: str) -> str:
    """Return the key by which a batch is looked up, like a column."""
    return compute_column_key(name)


def check_batch_name(name: str) -> str:
    """Return name without surrounding spaces, or raise InputError."""
    name = name.strip()
    if not (0 < len(name) <= MAX_NAME_LENGTH and name.isprintable()) or name.startswith("-"):
        raise InputError(
            f"the batch name {name[:MAX_NAME_LENGTH]!r} must have 1 to {MAX_NAME_LENGTH} printable "
            "characters, and must not start with a hyphen"
        )
    return name


def derive_batch_name(path: Path) -> str:
    """Return week-12 for week-12.csv.gz, so that a file's format does not change its batch."""
    return Path(path.stem).stem if path.suffix.casefold() in COMPRESSION_SUFFIXES else path.stem


def derive_batch_names(paths: Sequence[Path]) -> list[str]:
    """Return a different batch for each file, or raise InputError."""
    names = [check_batch_name(derive_batch_name(path)) for path in paths]
    paths_by_key = collections.defaultdict[str, dict[Path, Path]](dict)
    for name, path in zip(names, paths, strict=True):
        (conflicts := paths_by_key[compute_batch_key(name)])[path.resolve()] = path
        if len(conflicts) > 1:
            raise InputError(
                f"{' and '.join(map(str, conflicts.values()))} would both be the batch {name!r}; "
                "rename one, or import each with --batch NAME"
            )
    return names


def compute_fingerprint(path: Path) -> bytes:
    """Return bytes that change when the file is written or copied, but not when it is renamed.

    The content cannot tell an equal week from a repeat, and its digest would let an erased diary
    be guessed from the others.
    """
    status = path.stat()
    fields = status.st_ino or path.resolve(), status.st_size, status.st_mtime_ns
    return hashlib.blake2b(repr(fields).encode(), digest_size=16).digest()


def find_batch_of_file(path: Path, batches: Sequence[StoredBatch]) -> str | None:
    """Return the batch into which the file was imported, if it is unmodified."""
    fingerprint = compute_fingerprint(path)
    return next((each.name for each in batches if fingerprint in each.file_fingerprints), None)


def select_versions(
    group: SourcedRows, batch_indices: Rows, batches: Sequence[StoredBatch]
) -> tuple[Mask, Mask]:
    """Return each trip's current row, which may be a skipped one, and the superseded rows.

    A batch's earlier versions of a trip are neither, nor is a skipped row that supersedes nothing.
    """
    order, is_first = group.sort_versions(batch_indices)
    is_last_in_batch = np.append(is_first[1:] | (np.diff(batch_indices[order]) != 0), True)
    order, trips = order[is_last_in_batch], np.cumsum(is_first)[is_last_in_batch]
    is_global = np.array([batch.has_global_ids for batch in batches])[batch_indices[order]]
    is_needed = ~group.is_skipped[order]
    usable_counts = np.cumsum(is_needed)
    earlier_counts = (usable_counts - is_needed)[np.searchsorted(trips, trips)]
    is_needed |= is_global & (usable_counts > earlier_counts)
    last_globals = np.full(trips[-1] + 1, -1)
    np.maximum.at(last_globals, trips[is_global], np.flatnonzero(is_global))
    is_replaced = np.arange(len(order)) < last_globals[trips]
    is_current, is_superseded = np.zeros((2, len(group)), np.bool_)
    is_current[order[is_needed & ~is_replaced]] = True
    is_superseded[order[is_needed & is_replaced]] = True
    return is_current, is_superseded


def inherit_batches(group: SourcedRows) -> Rows:
    """Return each row's batch, where a file's version of a stored trip stays in that trip's."""
    order, is_first = group.sort_versions()
    firsts, trips = np.flatnonzero(is_first), np.cumsum(is_first) - 1
    batch_indices = np.empty_like(group.batch_indices)
    oldest = order[firsts[trips]]
    is_file = ~group.is_stored[order]
    batch_indices[order] = group.batch_indices[np.where(is_file, oldest, order)]
    is_shared = ~is_file & (group.batch_indices[order] != group.batch_indices[oldest])
    for position in np.flatnonzero(is_shared & np.isin(trips, trips[is_file]))[:1]:
        names = (repr(group.get_source(rows[position]).batch_name) for rows in (oldest, order))
        row = order[is_file & (trips == trips[position])][0]
        raise InputError(
            f"{group.locate_row(row)}: the batches {' and '.join(names)} both have a trip with "
            f"this resident and {TRIP_ID_COLUMN}; to correct one, import its batch again with "
            "--batch NAME, and for new trips, name a new batch"
        )
    return batch_indices
