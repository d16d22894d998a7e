"""The consortium's health as a function of its operators' states and of a few public counts.

Operators evaluate it on their peers' heartbeats, and `choiceledger status` on their HTTP reports.
The result names no job, node or resident.
"""

import itertools
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from enum import StrEnum

import msgspec

from choiceledger.consensus.membership import Links, has_connected_quorum, is_connected
from choiceledger.ledger.entries import MINIMUM_COHORT_SIZE

# Some community nodes are always offline; the design assumes 3%.
_MAX_MISSING_NODE_FRACTION = 0.05
_CERTIFICATE_WARNING_DAYS = 30
_DAY_MS = 86_400_000


class OperatorState(StrEnum):
    READY = "ready"  # A majority has just confirmed that it has applied the committed log.
    CATCHING_UP = "catching_up"
    NO_LEADER = "no_leader"
    RECOVERING = "recovering"
    NOT_MEMBER = "not_member"
    UNREACHABLE = "unreachable"
    NOT_SERVING = "not_serving"  # It takes part in consensus, but its HTTP address does not answer.
    OLD_RELEASE = "old_release"  # Its heartbeats carry no state.

    @classmethod
    def _missing_(cls, value: object) -> "OperatorState":
        """A state that a later release adds counts as not ready."""
        return cls.CATCHING_UP


class Impairment(StrEnum):
    """Why an operator that is ready leaves the leadership to the others."""

    SLOW_WRITES = "slow_writes"
    MISSING_RELAYS = "missing_relays"


_IMPAIRMENT_TEXTS: dict[str, tuple[str, str]] = {
    Impairment.SLOW_WRITES: (
        "writes its log far more slowly than the other operators",
        "Check the disk of {}, and what else uses it.",
    ),
    Impairment.MISSING_RELAYS: (
        "cannot exchange messages with relays that other operators hear",
        "Check the network and the firewall between the relays and the peer address of {}.",
    ),
}


class HealthState(StrEnum):
    HEALTHY = "healthy"
    DEGRADED = "degraded"
    DOWN = "down"  # Nothing can be committed, so revocations are refused.


class Problem(msgspec.Struct, frozen=True):
    code: str
    cause: str
    action: str


class Health(msgspec.Struct, frozen=True):
    """problems has the most serious first.

    Attributes:
        stoppable_operators: any one of these running operators may stop now. The others are a
            ready majority whose members reach it and one another,
            so it commits and lets it recover.
    """

    state: HealthState
    problems: tuple[Problem, ...]
    stoppable_operators: tuple[str, ...]


@dataclass(frozen=True)
class Observation:
    """operator_states has every member, and certificate_expiry_times_ms those that are known.

    outdated_names are the operators and relays that must be upgraded. links has the operators that
    each one hears.
    """

    time_ms: int
    operator_states: Mapping[str, OperatorState]
    certificate_expiry_times_ms: Mapping[str, int]
    relay_count: int
    registered_node_count: int
    ready_node_count: int
    slow_node_count: int
    outdated_node_count: int
    outdated_names: tuple[str, ...]
    ready_resident_count: int
    job_counts: Mapping[str, int]
    links: Links = field(default_factory=dict)
    leader_name: str | None = None
    are_nodes_known: bool = True
    expected_relay_count: int = 0
    has_clock_disagreement: bool = False
    awaited_resident_count: int = 0
    quarantined_count: int = 0
    overdue_node_count: int = 0
    impairments: Mapping[str, str] = field(default_factory=dict)

    @property
    def is_leader_lost(self) -> bool:
        """Whether no ready operator hears the leader. Readiness outlasts a leader by seconds."""
        leader_state = self.operator_states.get(self.leader_name or "")
        return leader_state is OperatorState.UNREACHABLE and not any(
            self.leader_name in self.links.get(name, ())
            for name in self.list_operators(OperatorState.READY)
        )

    @property
    def majority_size(self) -> int:
        return len(self.operator_states) // 2 + 1

    def list_operators(self, *states: OperatorState) -> list[str]:
        return [name for name, state in self.operator_states.items() if state in states]


def assess_health(observation: Observation) -> Health:
    if outage := _find_outage(observation):
        return Health(HealthState.DOWN, (outage, *_find_expiring_certificates(observation)), ())
    problems = (
        *_find_clock_problems(observation),
        *_find_operator_problems(observation),
        *_find_impairments(observation),
        *_find_outdated_processes(observation),
        *_find_quarantines(observation),
        *_find_node_problems(observation),
        *_find_awaited_residents(observation),
        *_find_job_problems(observation),
        *_find_expiring_certificates(observation),
    )
    stoppable_names = tuple(
        name
        for name, state in observation.operator_states.items()
        if state is not OperatorState.UNREACHABLE and _can_stop(observation, name)
    )
    state = HealthState.DEGRADED if problems else HealthState.HEALTHY
    return Health(state, problems, stoppable_names)


def _list_required_operators(observation: Observation) -> list[str]:
    """Return the operators that the active jobs need, if an earlier release has accepted those."""
    states = "running", "stalled", "paused", "queued"
    if not any(map(observation.job_counts.get, states)):
        return []
    running_names = observation.list_operators(OperatorState.READY, OperatorState.OLD_RELEASE)
    return [name for name in running_names if name in observation.outdated_names]


def _can_stop(observation: Observation, name: str) -> bool:
    if _list_required_operators(observation) == [name]:
        return False
    links = observation.links
    other_names = [each for each in observation.list_operators(OperatorState.READY) if each != name]
    if observation.operator_states[name] is OperatorState.READY:
        other_names = [each for each in other_names if is_connected(name, each, links)]
    return has_connected_quorum(other_names, observation.majority_size, links)


def _find_outage(observation: Observation) -> Problem | None:
    states, majority_size = observation.operator_states, observation.majority_size
    absent = ", ".join(observation.list_operators(OperatorState.UNREACHABLE))
    running_names = [name for name in states if states[name] is not OperatorState.UNREACHABLE]
    recovering_names = observation.list_operators(
        OperatorState.RECOVERING, OperatorState.NOT_MEMBER
    )
    if len(running_names) < majority_size:
        return Problem(
            "no_majority",
            f"There is no majority: {len(running_names)} of {len(states)} operators can be "
            f"reached, and {majority_size} are needed.",
            f"Start or reconnect all of {absent}. If one cannot return, start a majority and run "
            "`choiceledger operator vouch` with their names.",
        )
    if len(running_names) - len(recovering_names) < majority_size:
        recovering = ", ".join(recovering_names)
        if absent:
            return Problem(
                "recovery_blocked",
                f"The recovery of {recovering} waits for {absent}: a majority was down at once, "
                "so a restarted disk is not trusted without every operator.",
                f"Start {absent}. If that is impossible and the other disks are intact, run "
                f"`choiceledger operator vouch {' '.join(running_names)}` as the administrator.",
            )
        return Problem(
            "recovering",
            f"Recovery is in progress on {recovering}.",
            "Read their details in `choiceledger status`. At a first start, run "
            "`choiceledger operator found`. If they ask for a vouch, run "
            "`choiceledger operator vouch "
            f"{' '.join(running_names)}` as the administrator. If they say that a majority of "
            "disks is lost, restore backups. Otherwise wait.",
        )
    if observation.list_operators(OperatorState.READY) and not observation.is_leader_lost:
        return None
    if observation.list_operators(OperatorState.CATCHING_UP):
        return Problem(
            "catching_up",
            "No operator has confirmed that it has applied the whole log.",
            "Stop no operator, and wait with `choiceledger status --wait`.",
        )
    return Problem(
        "no_leader",
        "A majority is running, but it has elected no leader.",
        "If this lasts more than a few seconds, check the network between the peer addresses.",
    )


def _find_clock_problems(observation: Observation) -> Iterator[Problem]:
    if observation.has_clock_disagreement:
        yield Problem(
            "clocks_disagree",
            "Jobs wait and new ones are refused: no majority of the operators' clocks agrees on "
            "the time to within a minute.",
            "Synchronize the clocks, or start or remove the absent operators.",
        )


def _find_operator_problems(observation: Observation) -> Iterator[Problem]:
    serving_names = observation.list_operators(OperatorState.READY, OperatorState.OLD_RELEASE)
    spare_count = len(serving_names) - observation.majority_size
    margin = (
        f"The consortium tolerates {_format_count(spare_count, 'more failure')}."
        if spare_count > 0
        else "One more failure causes an outage."
    )
    if names := ", ".join(observation.list_operators(OperatorState.UNREACHABLE)):
        yield Problem(
            "operator_unreachable",
            f"{names} cannot be reached. {margin}",
            f"Start or reconnect {names}, or run `choiceledger operator replace`.",
        )
    if names := ", ".join(
        name
        for name, state in observation.operator_states.items()
        if name not in serving_names and state is not OperatorState.UNREACHABLE
    ):
        yield Problem(
            "operator_not_ready",
            f"{names} cannot serve clients yet. {margin}",
            "Wait with `choiceledger status --wait`. If the applied index does not advance, check "
            "that operator's log and its network.",
        )
    if pairs := "; ".join(
        f"{first} and {second}"
        for first, second in itertools.combinations(serving_names, 2)
        if not is_connected(first, second, observation.links)
    ):
        yield Problem(
            "operators_disconnected",
            f"These operators cannot reach each other: {pairs}.",
            "Check the network between their peer addresses.",
        )


def _find_impairments(observation: Observation) -> Iterator[Problem]:
    for name, impairment in sorted(observation.impairments.items()):
        if texts := _IMPAIRMENT_TEXTS.get(impairment):
            cause = f"{name} {texts[0]}, so it avoids the leadership."
            yield Problem(f"operator_{impairment}", cause, texts[1].format(name))


def _find_outdated_processes(observation: Observation) -> Iterator[Problem]:
    names = list(observation.outdated_names)
    if observation.outdated_node_count:
        names.append(_format_count(observation.outdated_node_count, "data node"))
    if required_names := ", ".join(_list_required_operators(observation)):
        yield Problem(
            "upgrade_waits_for_jobs",
            f"Releases are mixed, and only {required_names} can finish the active jobs.",
            "Let the jobs end, or cancel them, before you upgrade the last of those operators.",
        )
    if names:
        yield Problem(
            "mixed_releases",
            "Releases are mixed. Upgraded operators accept no job until all are upgraded, and jobs "
            "omit outdated relays and data nodes.",
            f"Upgrade {', '.join(names)}.",
        )


def _find_quarantines(observation: Observation) -> Iterator[Problem]:
    if count := observation.quarantined_count:
        yield Problem(
            "quarantine",
            f"{_format_count(count, 'machine')} quarantined after repeated faults in sums.",
            "The table of faults names each. Ask its host to test or replace it. Then run "
            "`choiceledger consortium reinstate NAME`, or wait for the quarantine's end.",
        )


def _find_node_problems(observation: Observation) -> Iterator[Problem]:
    if not observation.are_nodes_known:
        yield Problem(
            "nodes_unknown",
            "No leader has reported yet which relays and data nodes are online.",
            "Wait. A new leader needs up to 5 seconds.",
        )
        return
    node_count, ready_count = observation.registered_node_count, observation.ready_node_count
    ready_text = f"{ready_count} of {node_count} data nodes are ready"
    action = "Ask the hosts of the missing nodes to start them."
    if not observation.relay_count:
        action = "No relay is connected: start the relays."
    elif ready_count == node_count:
        action = "Import diaries on more data nodes and start them."
    elif ready_count + observation.outdated_node_count >= node_count:
        action = "Ask the hosts of the outdated nodes to upgrade them."
    if observation.ready_resident_count < MINIMUM_COHORT_SIZE:
        cause = f"No job can run: {ready_text}, with fewer than {MINIMUM_COHORT_SIZE} residents."
        yield Problem("too_few_residents", cause, action)
    elif node_count - ready_count > _MAX_MISSING_NODE_FRACTION * node_count:
        cause = (
            f"Only {ready_text}. A job waits for the others, unless its outage limits let it omit "
            "their residents."
        )
        yield Problem("nodes_missing", cause, action)
    if 0 < observation.relay_count < observation.expected_relay_count:
        yield Problem(
            "relays_missing",
            f"Only {observation.relay_count} of {observation.expected_relay_count} relays are "
            "connected.",
            "Start the others. If one is retired, remove it with `choiceledger consortium "
            "addresses`, and renew the operators' credentials.",
        )
    job_counts = observation.job_counts
    # Only a query can show that an overdue node has recovered.
    has_jobs = any(map(job_counts.get, ("running", "stalled", "paused")))
    if has_jobs and (count := observation.overdue_node_count):
        yield Problem(
            "nodes_overdue",
            f"Hung or far too slow, although connected: {_format_count(count, 'data node')}. Jobs "
            "treat such a node as absent, and wait for it unless they can spare its residents.",
            "Ask the hosts of the overdue nodes to check their load, and to restart them.",
        )
    elif observation.slow_node_count and (job_counts["running"] or job_counts["stalled"]):
        yield Problem(
            "nodes_slow",
            f"Jobs are waiting for {_format_count(observation.slow_node_count, 'slow data node')}.",
            "Ask the hosts of the slow nodes to check their load and their links.",
        )


def _find_awaited_residents(observation: Observation) -> Iterator[Problem]:
    if count := observation.awaited_resident_count:
        yield Problem(
            "residents_await_move",
            f"Jobs treat {_format_count(count, 'resident')} of revoked nodes as an outage.",
            "List them with `choiceledger consortium moves`, and move or retire them.",
        )


def _find_job_problems(observation: Observation) -> Iterator[Problem]:
    if count := observation.job_counts["stalled"]:
        yield Problem(
            "jobs_stalled",
            f"{_format_count(count, 'job')} stalled: the next step is overdue.",
            "Look for slow or missing nodes, and for abandoned queries in the leader's log.",
        )
    if count := observation.job_counts["paused"]:
        yield Problem(
            "jobs_paused",
            f"{_format_count(count, 'job')} paused.",
            "The job table gives the reason.",
        )


def _find_expiring_certificates(observation: Observation) -> Iterator[Problem]:
    for name, expiry_time_ms in observation.certificate_expiry_times_ms.items():
        day_count = max(0, (expiry_time_ms - observation.time_ms) // _DAY_MS)
        if day_count < _CERTIFICATE_WARNING_DAYS:
            yield Problem(
                "certificate_expiring",
                f"The certificate of {name} has {_format_count(day_count, 'day')} left.",
                "Renew it with `choiceledger consortium issue --renew`, and restart the operator.",
            )


def _format_count(count: int, noun: str) -> str:
    return f"{count} {noun}{'' if count == 1 else 's'}"
