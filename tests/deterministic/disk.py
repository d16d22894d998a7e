"""An operator's disk, in memory, with power loss during a write and restores of old copies."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from choiceledger.consensus.entries import LogEntry
from choiceledger.consensus.storage import DurableState, take_batch
from tests.deterministic.scheduler import require


class PowerLossError(BaseException):
    """Ends the process in the middle of a write. Production code cannot catch it as Exception."""


class DiskImage(NamedTuple):
    state: DurableState
    entries: tuple[LogEntry, ...]


EMPTY_IMAGE = DiskImage(DurableState(), ())


class SimulatedDisk:
    """A LogStorage that keeps the image after each of its writes."""

    def __init__(self, image: DiskImage) -> None:
        self.image = image
        self.history = [image]
        # The hashes that restore() removed and that no complete recovery has made up for.
        self.lost_hashes: set[bytes] = set()
        # Called before and after each write becomes durable. It may raise.
        self.inject_write_fault: Callable[[], None] = lambda: None
        self.wait_for_write: Callable[[], None] = lambda: None

    def restore(self, image: DiskImage) -> None:
        self.lost_hashes.update(entry.hash for entry in self.image.entries)
        self.image = image

    def counts_toward_commit(self, entry: LogEntry) -> bool:
        stored = self.image.entries[entry.index - 1 : entry.index]
        return stored == (entry,) or entry.hash in self.lost_hashes

    def read_state(self) -> DurableState:
        return self.image.state

    def read_last_index(self) -> int:
        return len(self.image.entries)

    def read_membership_entries(self) -> list[LogEntry]:
        return [entry for entry in self.image.entries if entry.membership]

    def read_entries(self, start_index: int, stop_index: int, max_bytes: int) -> list[LogEntry]:
        return take_batch(self.image.entries[start_index - 1 : stop_index - 1], max_bytes)

    def write(self, state: DurableState, entries: Sequence[LogEntry]) -> None:
        self.inject_write_fault()
        stored_entries = self.image.entries
        if entries:
            start_index = entries[0].index
            require(start_index > self.image.state.commit_index, "P1: committed entry replaced")
            require(start_index <= len(stored_entries) + 1, "P1: gap in the stored log")
            stored_entries = stored_entries[: start_index - 1] + tuple(entries)
        self.image = DiskImage(state, stored_entries)
        self.history.append(self.image)
        self.wait_for_write()
        self.inject_write_fault()
