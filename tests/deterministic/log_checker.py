"""Checks the replicated log (P1) after every flush of every operator."""

from collections.abc import Callable

from choiceledger.consensus.entries import LogEntry, Membership, is_successor
from choiceledger.consensus.replica import Replica
from tests.deterministic.disk import SimulatedDisk
from tests.deterministic.scheduler import require


class LogChecker:
    """Builds the one committed log from what the operators report, and holds them all to it."""

    def __init__(self, genesis_entry: LogEntry) -> None:
        self.entries = [genesis_entry]
        self.memberships: list[Membership] = [genesis_entry.membership]
        self.disks: dict[str, SimulatedDisk] = {}
        self.handle_commit: Callable[[LogEntry], None] = lambda _: None
        self._commit_term = 0
        self._leader_memberships: dict[tuple[int, int], Membership] = {}
        self._leaders: dict[int, Replica] = {}
        self._checked_indexes: dict[Replica, int] = {}

    @property
    def commit_index(self) -> int:
        return len(self.entries)

    def record_membership(self, replica: Replica) -> None:
        """Remember what a leader counts by: it may crash or move on before a commit is seen."""
        if replica.is_leader:
            self._leader_memberships[replica.term, replica.membership.epoch] = replica.membership

    def check_replica(self, replica: Replica) -> None:
        self.record_membership(replica)
        if replica.is_leader and self._leaders.get(replica.term) is not replica:
            self._check_new_leader(replica)
        commit_index, checked_index = replica.commit_index, self._checked_indexes.get(replica, 0)
        if commit_index == checked_index:
            return
        require(commit_index > checked_index, f"P1: {replica.name}'s commit index went back")
        self._checked_indexes[replica] = commit_index
        # Equal hashes imply equal prefixes.
        common_index = min(commit_index, self.commit_index)
        require(
            replica.get_hash(common_index) == self.entries[common_index - 1].hash,
            f"P1: {replica.name} forked at or before committed entry {common_index}",
        )
        while self.commit_index < commit_index:
            (entry,) = replica.read_entries(self.commit_index + 1, self.commit_index + 2, 0)
            self._record_commit(entry, replica)

    def _check_new_leader(self, leader: Replica) -> None:
        require(leader.term not in self._leaders, f"P1: two leaders in term {leader.term}")
        self._leaders[leader.term] = leader
        if leader.term > self._commit_term:
            require(
                leader.get_hash(self.commit_index) == self.entries[-1].hash,
                f"P1: leader {leader.name} lacks committed entry {self.commit_index}",
            )

    def _record_commit(self, entry: LogEntry, replica: Replica) -> None:
        require(is_successor(self.entries[-1].hash, entry), f"P1: broken chain at {entry.index}")
        self._check_majority_stores(entry, replica)
        if entry.membership:
            expected_epoch = self.memberships[-1].epoch + 1
            require(entry.membership.epoch == expected_epoch, f"epoch is not {expected_epoch}")
            self.memberships.append(entry.membership)
        self.entries.append(entry)
        self._commit_term = max(self._commit_term, replica.term)
        self.handle_commit(entry)

    def _check_majority_stores(self, entry: LogEntry, replica: Replica) -> None:
        def is_stored_by_majority(membership: Membership) -> bool:
            disks = [self.disks[name] for name in membership.names]
            return 2 * sum(disk.counts_toward_commit(entry) for disk in disks) > len(disks)

        # A leader counts the latest membership in its log, which may be uncommitted.
        proposed = self._leader_memberships.get((replica.term, self.memberships[-1].epoch + 1))
        require(
            is_stored_by_majority(self.memberships[-1])
            or (proposed and is_stored_by_majority(proposed))
            or is_stored_by_majority(replica.membership),
            f"P1: entry {entry.index} committed without being stored by a majority",
        )
