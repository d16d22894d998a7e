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
        # By hash, the entries that a leader has committed, with the membership in force after each.
        self.decided_memberships = {genesis_entry.hash: genesis_entry.membership}
        self._last_decided_entries: dict[int, LogEntry] = {}  # By the deciding leader's term.
        self._leaders: dict[int, Replica] = {}
        self._checked_indexes: dict[Replica, int] = {}

    @property
    def commit_index(self) -> int:
        return len(self.entries)

    def check_commit_decision(self, leader: Replica) -> None:
        """Check the quorum of a commit, before leader announces it or else when its flush ends.

        That flush may have ended in a power loss, or with the leader stepping down.
        """
        # Replica.commit_index omits entries that the leader has announced but not yet written.
        commit_index = leader._state.log.commit_index
        if leader.get_hash(commit_index) in self.decided_memberships:
            return
        undecided, index = [], leader.last_index
        while (entry_hash := leader.get_hash(index)) not in self.decided_memberships:
            undecided[:0] = leader.read_entries(index, index + 1, 0)
            index -= 1
        membership = self.decided_memberships[entry_hash]
        memberships = [membership, *(entry.membership for entry in undecided if entry.membership)]
        decided = undecided[: commit_index - index]
        last = decided[-1]
        require(last.term == leader.term, f"P1: entry {last.index} committed in a later term")
        # The latest membership counts at once. After an addition, so does the one before it.
        for required in memberships:
            if set(required.names) <= set(memberships[-1].names):
                self._check_majority_stores(last, required)
        for entry in decided:
            self.decided_memberships[entry.hash] = membership = entry.membership or membership
        self._last_decided_entries[leader.term] = last

    def check_replica(self, replica: Replica) -> None:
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
            self._record_commit(entry)

    def _check_new_leader(self, leader: Replica) -> None:
        require(leader.term not in self._leaders, f"P1: two leaders in term {leader.term}")
        self._leaders[leader.term] = leader
        for term, entry in self._last_decided_entries.items():
            require(
                term > leader.term or leader.get_hash(entry.index) == entry.hash,
                f"P1: leader {leader.name} lacks committed entry {entry.index}",
            )

    def _record_commit(self, entry: LogEntry) -> None:
        require(is_successor(self.entries[-1].hash, entry), f"P1: broken chain at {entry.index}")
        require(entry.hash in self.decided_memberships, f"P1: no leader committed {entry.index}")
        if entry.membership:
            expected_epoch = self.memberships[-1].epoch + 1
            require(entry.membership.epoch == expected_epoch, f"epoch is not {expected_epoch}")
            self.memberships.append(entry.membership)
        self.entries.append(entry)
        self.handle_commit(entry)

    def _check_majority_stores(self, entry: LogEntry, membership: Membership) -> None:
        disks = [self.disks[name] for name in membership.names]
        require(
            2 * sum(disk.counts_toward_commit(entry) for disk in disks) > len(disks),
            f"P1: entry {entry.index} committed without being stored by a majority "
            f"of epoch {membership.epoch}",
        )
