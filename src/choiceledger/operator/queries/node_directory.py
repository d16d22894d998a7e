"""The leader's directory of relays and of the nodes that are ready at each."""

import itertools
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from choiceledger.operator.local_ledger import LocalLedger
from choiceledger.operator.messages import NodeSummary
from choiceledger.operator.queries.node_presence import NodePresence
from choiceledger.protocol.messages import OperatorToRelay
from choiceledger.protocol.presence import (
    PRESENCE_INTERVAL_MS,
    QUERY_VERSION,
    PresenceTally,
    RelayStatus,
    View,
)
from choiceledger.transport.silence import SilenceTimeout

_VIEW_INTERVAL_MS = 250
_MIN_RELAY_TIMEOUT_MS, _MAX_RELAY_TIMEOUT_MS = 1250, 2500
# In a new view, queries wait while nodes are still arriving, so that cohorts stay large. A node
# needs two round trips to arrive, so those on the longest links follow the others after a pause.
_ARRIVAL_PAUSE_MS = 500
_MAX_ARRIVAL_WAIT_MS = 5000
_PADDING_INDEX = -1
# Between queries, reassigning a changing consortium takes about a tenth of the leader's time.
_NODES_ASSIGNED_PER_MS = 100
# A job may last only seconds, so its slow nodes are reported for this long afterwards.
_SLOW_NODE_RETENTION_MS = 300_000

# What assignments depend on: the sessions' revision, the residents' number, and who is left out.
_Revision = tuple[int, int, frozenset[str]]


@dataclass(frozen=True)
class Assignment:
    """The nodes that one relay queries. No node is in two assignments at once.

    Attributes:
        nodes: (name, session index, eligibility bytes) of each node.
        resident_indices: the resident for each bit of the batch, or -1 for padding.
    """

    nodes: tuple[tuple[str, int, int], ...]
    node_indices: NDArray[np.intp]
    resident_indices: NDArray[np.intp]
    resident_count: int


@dataclass
class _Relay:
    """assignment caches all of its ready nodes, as of the ledger's revision."""

    last_message_ms: float
    status: RelayStatus
    assignment: Assignment | None = None
    revision: _Revision | None = None
    silence: SilenceTimeout = field(
        default_factory=lambda: SilenceTimeout(_MIN_RELAY_TIMEOUT_MS, _MAX_RELAY_TIMEOUT_MS)
    )


class NodeDirectory:
    """Exists for one term of leadership.

    Attributes:
        arrival_ms: when the number of ready nodes last rose, or that of stragglers fell.
        overdue_names: the ready nodes that have missed their deadlines at their relays.
    """

    def __init__(
        self,
        ledger: LocalLedger,
        send: Callable[[str, OperatorToRelay], None],
        relay_names: set[str],
        leadership_id: bytes,
    ) -> None:
        self.view = View(0, b"", ())
        self.summary = NodeSummary()
        self.arrival_ms = self.view_started_ms = ledger.now_ms
        self.overdue_names = frozenset[str]()
        self._ledger = ledger
        self._send = send
        self._connected_names = relay_names
        self._leadership_id = leadership_id
        self._view_sent_ms = self._assigned_ms = ledger.now_ms
        self._tally, self._tally_ms = PresenceTally(), ledger.now_ms
        self._relays: dict[str, _Relay] = {}
        self._assignments: dict[str, Assignment] = {}
        self._assigned_revision: _Revision | None = None
        self._quarantined_names = self._excluded_relay_names = frozenset[str]()
        self._padded_rosters: dict[int, tuple[int, NDArray[np.intp]]] = {}
        # By node name: when a node that is not ready was last heard, and when one was last slow.
        self._last_message_ms: dict[str, float] = {}
        self._slow_ms: dict[str, float] = {}
        self._absence_percents: dict[str, int] = {}

    @property
    def is_roster_stable(self) -> bool:
        now_ms, ready_count = self._ledger.now_ms, self.summary.ready_node_count
        return (
            50 * ready_count >= 49 * self._ledger.state.registry.counted_node_count
            or (ready_count > 0 and now_ms >= self.arrival_ms + _ARRIVAL_PAUSE_MS)
            or now_ms >= self.view_started_ms + _MAX_ARRIVAL_WAIT_MS
            or (ready_count > 0 and self._has_regained_nodes())
        )

    def _has_regained_nodes(self) -> bool:
        """Return whether only nodes that the previous view also lacked are missing."""
        names = self._connected_names - self._ledger.state.revoked_names
        return names - self._excluded_relay_names <= {
            name for name, relay in self._relays.items() if relay.status.has_regained_nodes
        }

    def is_relay_alive(self, relay_name: str) -> bool:
        return relay_name in self._relays

    def record_status(self, relay_name: str, status: RelayStatus) -> None:
        if status.view_id != self.view.view_id or relay_name in self._excluded_relay_names:
            return
        if status.query_version < QUERY_VERSION:
            names = tuple(name for name, _ in status.ready_nodes)
            unready_nodes = tuple((name, 0) for name in names)
            status = RelayStatus(status.view_id, (), status.query_version, unready_nodes, names)
        now_ms = self._ledger.now_ms
        relay = self._relays.setdefault(relay_name, _Relay(now_ms, status))
        if relay.assignment is None or relay.status.ready_nodes != status.ready_nodes:
            self._assigned_revision = relay.assignment = None
        if _count_stragglers(status) < _count_stragglers(relay.status):
            self.arrival_ms = now_ms
        relay.silence.record_gap(now_ms - relay.last_message_ms)
        relay.last_message_ms, relay.status = now_ms, status
        self._update_overdue_names()
        ready_names = (name for name, _ in status.ready_nodes)
        self._absence_percents.update(zip(ready_names, status.absence_percents, strict=False))
        for name, silence_ms in status.unready_nodes:
            self._record_message_time(name, now_ms - silence_ms)
        for names in (status.lagging_nodes, status.overdue_nodes, *status.stragglers.values()):
            self._slow_ms.update(dict.fromkeys(names, now_ms))

    def remove_relay(self, relay_name: str) -> None:
        if relay := self._relays.pop(relay_name, None):
            self._assigned_revision = None
            self._update_overdue_names()
            for name, _ in relay.status.ready_nodes:
                self._record_message_time(name, relay.last_message_ms)

    def tick(self, compute_time_ms: Callable[[], int | None]) -> None:
        now_ms = self._ledger.now_ms
        for name, relay in list(self._relays.items()):
            if now_ms > relay.last_message_ms + relay.silence.timeout_ms:
                self.remove_relay(name)
        self._apply_quarantines()
        if now_ms >= self._view_sent_ms + _VIEW_INTERVAL_MS:
            self._broadcast_view()
            self._update_summary(self.summary.ready_node_count, self.summary.ready_resident_count)
        if now_ms >= self._assigned_ms + self.summary.ready_node_count / _NODES_ASSIGNED_PER_MS:
            self.get_assignments()
        if now_ms >= self._tally_ms + PRESENCE_INTERVAL_MS and self.view.view_id:
            self._tally, self._tally_ms = (
                self._tally.add_sample(self._compute_absent_share(compute_time_ms() or 0)),
                now_ms,
            )
            self.update_view()

    def update_view(self) -> None:
        state = self._ledger.state
        view_id = self._leadership_id + state.registry.key_version.to_bytes(8, "big")
        term, job_ids = self._ledger.replica.term, tuple(state.jobs.active)
        view = View(term, view_id, job_ids, QUERY_VERSION, self._tally, serves_histories=True)
        if view_id != self.view.view_id:
            self._relays, self._assigned_revision, self.summary = {}, None, NodeSummary()
            self.overdue_names = frozenset()
            self.arrival_ms = self.view_started_ms = self._ledger.now_ms
        if view != self.view:
            self.view = view
            self._broadcast_view()

    def get_assignments(self) -> dict[str, Assignment]:
        """Return the nodes whose reported session is their current one, by relay name.

        A quarantined node is in none, and so is absent like a node that has stopped.
        """
        state = self._ledger.state
        revision = (
            state.registry.session_revision,
            len(state.consent),
            state.faults.quarantined_names,
        )
        if revision != self._assigned_revision:
            self._assigned_revision, self._assigned_ms = revision, self._ledger.now_ms
            self._assignments = self._assign_nodes(revision)
            node_count = sum(len(each.nodes) for each in self._assignments.values())
            if node_count > self.summary.ready_node_count:
                self.arrival_ms = self._ledger.now_ms
            resident_count = sum(each.resident_count for each in self._assignments.values())
            self._update_summary(node_count, resident_count)
        return self._assignments

    def count_nodes_ready_since(self, index: int) -> int:
        """Count the ready nodes whose session started before the log index."""
        return sum(
            session_index < index
            for assignment in self.get_assignments().values()
            for _, session_index, _ in assignment.nodes
        )

    def find_ready_nodes(self, job_id: str = "") -> NDArray[np.bool_]:
        """Return whether each node is ready and, given job_id, not one of that job's stragglers."""
        registry = self._ledger.state.registry
        is_ready = np.zeros(len(registry.nodes), np.bool_)
        for relay_name, assignment in self.get_assignments().items():
            names = set(self._relays[relay_name].status.stragglers.get(job_id, ()))
            is_ready[assignment.node_indices] = not names or [
                name not in names for name, _, _ in assignment.nodes
            ]
        return is_ready

    def find_nodes(self, names: Iterable[str]) -> NDArray[np.bool_]:
        """Return whether each node is one of names."""
        registry = self._ledger.state.registry
        is_named = np.zeros(len(registry.nodes), np.bool_)
        nodes = filter(None, map(registry.nodes_by_name.get, names))
        is_named[[node.index for node in nodes]] = True
        return is_named

    def get_absence_percents(self) -> NDArray[np.float64]:
        """Return what each node last reported, or NaN if it has not been ready in this term."""
        nodes = self._ledger.state.registry.nodes
        return np.array([self._absence_percents.get(node.name, np.nan) for node in nodes], float)

    def measure_silences(self, indices: NDArray[np.intp]) -> NDArray[np.float64]:
        """Return the time since each node was last heard while not ready, or NaN if unknown.

        Relays remember those times, so a change of leader loses none.
        """
        nodes = self._ledger.state.registry.nodes
        last_message_ms = [
            self._last_message_ms.get(nodes[index].name, np.nan) for index in indices.tolist()
        ]
        return np.array([self._ledger.now_ms - each for each in last_message_ms], float)

    def list_node_presences(self, wall_clock_ms: int) -> list[NodePresence]:
        """Describe the missing, slow and outdated nodes. wall_clock_ms is the present time."""
        now_ms, state = self._ledger.now_ms, self._ledger.state
        nodes, nodes_by_name = state.registry.nodes, state.registry.nodes_by_name
        ready_message_ms = np.full(len(nodes), np.nan)
        for relay_name, assignment in self.get_assignments().items():
            ready_message_ms[assignment.node_indices] = self._relays[relay_name].last_message_ms
        is_ready = np.isfinite(ready_message_ms)
        slow_names, outdated_names = self._find_slow_nodes(), self._find_outdated_nodes()
        names = (slow_names | outdated_names) & nodes_by_name.keys()
        indices = {*np.flatnonzero(~is_ready).tolist(), *(nodes_by_name[n].index for n in names)}
        presences = []
        for index in sorted(index for index in indices if not nodes[index].is_revoked):
            name = nodes[index].name
            last_message_ms = (
                ready_message_ms[index] if is_ready[index] else self._last_message_ms.get(name)
            )
            presence = NodePresence(
                name,
                len(state.consent.get_roster(index)),
                bool(is_ready[index]),
                name in slow_names,
                None if last_message_ms is None else wall_clock_ms - int(now_ms - last_message_ms),
                name in outdated_names,
                name in self.overdue_names,
            )
            presences.append(presence)
        return presences

    def _compute_absent_share(self, time_ms: int) -> float:
        """Return the share of residents whose nodes are expected but not ready; 1 without any."""
        state, assignments = self._ledger.state, self.get_assignments().values()
        is_absent = np.ones(len(state.registry.nodes), np.bool_)
        is_absent[list(state.registry.find_unexpected_nodes(time_ms))] = False
        for assignment in assignments:
            is_absent[assignment.node_indices] = False
        absent_count = sum(
            len(state.consent.get_roster(index))
            for index in np.flatnonzero(is_absent).tolist()
            if not state.registry.nodes[index].is_revoked
        )
        ready_count = sum(assignment.resident_count for assignment in assignments)
        return 1 - ready_count / max(ready_count + absent_count, 1)

    def _update_summary(self, ready_node_count: int, ready_resident_count: int) -> None:
        self.summary = NodeSummary(
            len(self._relays),
            ready_node_count,
            ready_resident_count,
            len(self._find_slow_nodes() - self._ledger.state.revoked_names),
            len(self._find_outdated_nodes() - self._ledger.state.revoked_names),
            self._list_outdated_relays(),
            len(self.overdue_names - self._ledger.state.revoked_names),
        )

    def _update_overdue_names(self) -> None:
        lists = (relay.status.overdue_nodes for relay in self._relays.values())
        self.overdue_names = frozenset(itertools.chain(*lists))

    def _list_outdated_relays(self) -> tuple[str, ...]:
        relays = sorted(self._relays.items())
        return tuple(name for name, each in relays if each.status.query_version < QUERY_VERSION)

    def _find_slow_nodes(self) -> set[str]:
        oldest_ms = self._ledger.now_ms - _SLOW_NODE_RETENTION_MS
        return {name for name, time_ms in self._slow_ms.items() if time_ms > oldest_ms}

    def _find_outdated_nodes(self) -> set[str]:
        return {name for relay in self._relays.values() for name in relay.status.outdated_nodes}

    def _record_message_time(self, name: str, last_message_ms: float) -> None:
        self._last_message_ms[name] = max(
            last_message_ms, self._last_message_ms.get(name, last_message_ms)
        )

    def _apply_quarantines(self) -> None:
        """A node counts as silent from then on. A relay stays in use while there is no other."""
        names = self._ledger.state.faults.quarantined_names
        for name in names - self._quarantined_names:
            self._record_message_time(name, self._ledger.now_ms)
        self._quarantined_names = names
        self._excluded_relay_names = names if self._relays.keys() - names else frozenset()
        for name in self._relays.keys() & self._excluded_relay_names:
            self.remove_relay(name)

    def _broadcast_view(self) -> None:
        """An excluded relay passes on that it is isolated, so its nodes move to other relays."""
        self._view_sent_ms = self._ledger.now_ms
        isolated_view = View(self.view.term, b"", (), QUERY_VERSION, is_isolated=True)
        for relay_name in sorted(self._connected_names - self._ledger.state.revoked_names):
            is_excluded = relay_name in self._excluded_relay_names
            self._send(relay_name, isolated_view if is_excluded else self.view)

    def _assign_nodes(self, revision: _Revision) -> dict[str, Assignment]:
        """Only a relay whose nodes have changed, or overlap with another's, costs time per node."""
        assignments = {}
        is_assigned = np.zeros(len(self._ledger.state.registry.nodes), np.bool_)
        for relay_name, relay in self._relays.items():
            if relay.assignment is None or relay.revision != revision:
                relay.assignment = self._create_assignment(relay.status, ())
                relay.revision = revision
            assignment, indices = relay.assignment, relay.assignment.node_indices
            if taken_indices := set(indices[is_assigned[indices]].tolist()):
                assignment = self._create_assignment(relay.status, taken_indices)
            if assignment.nodes:
                assignments[relay_name], is_assigned[indices] = assignment, True
        return assignments

    def _create_assignment(self, status: RelayStatus, taken_indices: Iterable[int]) -> Assignment:
        registry, consent = self._ledger.state.registry, self._ledger.state.consent
        nodes, node_indices, resident_count, assigned = [], [], 0, set(taken_indices)
        excluded_names = self._ledger.state.faults.quarantined_names
        for name, session_index in status.ready_nodes:
            node = None if name in excluded_names else registry.nodes_by_name.get(name)
            session = node and registry.sessions.get(node.index)
            if node and session and session.index == session_index and node.index not in assigned:
                assigned.add(node.index)
                roster_size = len(consent.get_roster(node.index))
                nodes.append((name, session_index, (roster_size + 7) // 8))
                node_indices.append(node.index)
                resident_count += roster_size
        rosters = [np.zeros(0, np.intp), *map(self._get_padded_roster, node_indices)]
        return Assignment(
            tuple(nodes), np.array(node_indices, np.intp), np.concatenate(rosters), resident_count
        )

    def _get_padded_roster(self, node_index: int) -> NDArray[np.intp]:
        roster = self._ledger.state.consent.get_roster(node_index)
        cached = self._padded_rosters.get(node_index)
        if cached is None or cached[0] != len(roster):
            padding = itertools.repeat(_PADDING_INDEX, -len(roster) % 8)
            cached = (
                len(roster),
                np.fromiter(itertools.chain(roster.rows.tolist(), padding), np.intp),
            )
            self._padded_rosters[node_index] = cached
        return cached[1]


def _count_stragglers(status: RelayStatus) -> int:
    return sum(map(len, status.stragglers.values()))
