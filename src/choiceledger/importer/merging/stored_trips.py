"""Reads a store's trips for its next version."""

from collections.abc import Collection, Iterator, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from choiceledger.base.names import compute_name_key
from choiceledger.dictionary.constraints import compute_label_key
from choiceledger.dictionary.naming import format_label
from choiceledger.dictionary.records import ColumnDefinition
from choiceledger.importer.diaries.resident_attributes import AttributeTable
from choiceledger.importer.merging.batches import compute_batch_key
from choiceledger.importer.merging.sorter import TripBlock
from choiceledger.importer.readers.values import ColumnEncoder
from choiceledger.importer.settings import holds_text
from choiceledger.node.store.diary_store import (
    BATCH_COLUMN,
    TRIP_ID_COLUMN,
    TRIP_TIME_COLUMN,
    StoredColumn,
    StoreSnapshot,
)

STORE_NAME = "the store"


class StoredTrips:
    """The trips that remain of a store. Their BATCH_COLUMN refers to `batches`.

    Attributes:
        column_names: stored key -> stored name, for the columns that files supply.
        trip_counts: by resident row, without superseded rows.
        row_count: with superseded rows.
        discarded_trip_count: the trips of the batches that do not remain.
        hashes: the identifiers that are not serial numbers, if collects_hashes.
        former_trip_ids: TripIdEncoder's former_ids. Add to them before read_blocks.
        updated_trip_count: the trips that got new attributes; set by read_blocks.
    """

    def __init__(
        self,
        snapshot: StoreSnapshot,
        encoders: Mapping[str, ColumnEncoder],
        definitions: Mapping[str, ColumnDefinition],
        excluded_rows: Sequence[int] = (),
        discarded_batches: Collection[str] = (),
        collects_hashes: bool = False,
    ) -> None:
        self._snapshot, self._encoders, self._definitions = snapshot, encoders, definitions
        self._excluded_rows = excluded_rows
        self._attribute_updates: TripBlock | None = None
        discarded_keys = set(map(compute_batch_key, discarded_batches))
        is_kept = [compute_batch_key(each.name) not in discarded_keys for each in snapshot.batches]
        self.batches = [each for each, flag in zip(snapshot.batches, is_kept, strict=True) if flag]
        self.has_discarded_batches = not all(is_kept)
        self._new_indices = np.where(is_kept, np.cumsum(is_kept, dtype=np.intp) - 1, -1)
        self._keys: list[str] = [compute_name_key(column.name) for column in snapshot.columns]
        self.column_names = {
            key: column.name
            for key, column in zip(self._keys, snapshot.columns, strict=True)
            if key not in (BATCH_COLUMN, TRIP_TIME_COLUMN)
        }
        self.trip_counts = np.zeros(len(snapshot.residents), np.int64)
        self.hashes: set[float] = set()
        self.former_trip_ids = [np.zeros((3, 0))]
        self.row_count = self.updated_trip_count = 0
        self._has_rows = np.zeros(len(snapshot.residents), np.bool_)
        # The first pass gives the encoders the stored kinds and labels.
        for is_superseded in (False, True):
            for block in self._decode_blocks(is_superseded):
                self.row_count += len(block)
                self._has_rows[block.resident_rows] = True
                if not is_superseded:
                    np.add.at(self.trip_counts, block.resident_rows, 1)
                if collects_hashes and (trip_ids := block.columns.get(TRIP_ID_COLUMN)) is not None:
                    self.hashes.update(trip_ids[trip_ids < 0].tolist())
        stored_counts = np.diff(snapshot.diaries.offsets)
        stored_counts = stored_counts[~np.isin(np.arange(len(stored_counts)), excluded_rows)]
        self.discarded_trip_count = int(stored_counts.sum() - self.trip_counts.sum())
        for key, offsets in snapshot.utc_offsets.items() if self.row_count else ():
            encoders[key].observe_utc_offsets(*offsets)

    def load_attributes(self, table: AttributeTable) -> None:
        """Let read_blocks give the trips their residents' values in table."""
        resident_ids = {
            row: self._snapshot.residents[row].resident_id
            for row in np.flatnonzero(self._has_rows).tolist()
        }
        self._attribute_updates = table.create_updates(resident_ids, self._encoders)

    def read_blocks(self, is_superseded: bool = False) -> Iterator[TripBlock]:
        """Yield rows in resident order, with new attributes and their identifiers' current hash."""
        for block in self._decode_blocks(is_superseded):
            updated_count = self._update_attributes(block)
            self.updated_trip_count += 0 if is_superseded else updated_count
            self._update_hashes(block)
            yield block

    def _decode_blocks(self, is_superseded: bool) -> Iterator[TripBlock]:
        for resident_rows, arrays in self._snapshot.read_row_groups(is_superseded):
            columns = dict(zip(self._keys, arrays, strict=True))
            arrays.clear()
            codes = columns.pop(BATCH_COLUMN, np.zeros(len(resident_rows))).astype(np.intp)
            indices = self._new_indices[np.where(codes < 0, ~codes, codes)]
            is_included = ~np.isin(resident_rows, self._excluded_rows) & (indices >= 0)
            for key, column in zip(self._keys, self._snapshot.columns, strict=True):
                if key in columns:
                    columns[key] = self._recode_values(column, columns[key][is_included])
            columns[BATCH_COLUMN] = np.where(codes < 0, ~indices, indices)[is_included] + 0.0
            resident_rows = resident_rows[is_included]
            yield TripBlock(resident_rows, np.zeros_like(resident_rows), columns)

    def _recode_values(
        self, column: StoredColumn, values: NDArray[np.float64]
    ) -> NDArray[np.float64]:
        """Numbers become labels once the dictionary gives their column a text label."""
        key, kind, labels = compute_name_key(column.name), column.kind, column.labels
        definition = self._definitions.get(key)
        if kind == "number" and definition and holds_text(definition):
            is_present = ~np.isnan(values)
            numbers, values[is_present] = np.unique(values[is_present], return_inverse=True)
            spellings = {compute_label_key(label): label for label in definition.labels}
            kind = "text"
            labels = tuple(spellings.get(each) or format_label(each) for each in numbers.tolist())
        return self._encoders[key].recode_values(values, kind, labels, STORE_NAME)

    def _update_attributes(self, block: TripBlock) -> int:
        """Return the number of rows that change."""
        if not (updates := self._attribute_updates):
            return 0
        is_listed = np.isin(block.resident_rows, updates.resident_rows)
        before = block.pack_rows(updates.columns)
        indices = np.searchsorted(updates.resident_rows, block.resident_rows[is_listed])
        for key, values in updates.columns.items():
            block.columns[key][is_listed] = values[indices]
        return int((before != block.pack_rows(updates.columns)).sum())

    def _update_hashes(self, block: TripBlock) -> None:
        self.former_trip_ids = [table := np.hstack(self.former_trip_ids)]
        if (table := table[:, np.isin(table[0], block.resident_rows)]).size:
            # A complex number is a pair that NumPy can sort and search.
            former_ids, indices = np.unique(table[0] + 1j * table[1], return_index=True)
            stored_ids = block.resident_rows + 1j * block.columns[TRIP_ID_COLUMN]
            positions = np.searchsorted(former_ids, stored_ids) % len(former_ids)
            is_former = former_ids[positions] == stored_ids
            block.columns[TRIP_ID_COLUMN][is_former] = table[2, indices[positions[is_former]]]
