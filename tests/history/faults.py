"""The faults. Each one starts on a healthy cluster and repairs what it breaks.

A fault that leaves a majority and most nodes also requires steps to commit while it lasts.
"""

import random
import signal
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from tests.cluster.harness import wait_until
from tests.history.cluster import FaultyCluster
from tests.history.recorder import Workload


class Scenario:
    """A healthy cluster and its leader. duration_seconds is the least duration of a fault."""

    def __init__(
        self,
        cluster: FaultyCluster,
        generator: random.Random,
        duration_seconds: float,
        read_counter_path: Path,
    ) -> None:
        self.cluster, self.generator = cluster, generator
        self.duration_seconds = duration_seconds
        self._read_counter_path = read_counter_path
        self.hold_intervals: list[tuple[float, float]] = []
        # From the start of a gray fault to what it must cause.
        self.delays_seconds: dict[str, float] = {}
        status = wait_until(self._find_healthy_leader)
        self.leader, self.term = status["name"], status["term"]
        followers = [name for name in cluster.operators if name != self.leader]
        self.followers = generator.sample(followers, len(followers))
        self.minority_size = (len(cluster.operators) - 1) // 2
        self.wait_for_steps(self.leader)

    def wait_for_steps(self, operator: str) -> None:
        """Wait for more steps than the queries in flight can give."""
        jobs = wait_until(lambda: self.cluster.read_document(operator, "/v1/jobs"))["jobs"]
        active_count = sum(job["state"] in ("running", "paused") for job in jobs)
        step_count = sum(job["step"] for job in jobs) + max(1, active_count)
        wait_until(lambda: self.cluster.count_steps(operator) > step_count)

    def wait_for_nodes(self, node_count: int) -> None:
        def has_node_count() -> bool:
            counts = {status["ready_node_count"] for status in self.cluster.read_statuses()}
            return counts == {node_count}

        wait_until(has_node_count)

    def count_sent_reads(self) -> int:
        return self._read_counter_path.stat().st_size

    def wait_for_reads(self, initial_count: int) -> None:
        """Wait for the reads of duration_seconds, which take longer if the recorder lags."""
        expected_count = initial_count + Workload.reads_per_second * self.duration_seconds
        # The last counted read may not have its start time yet.
        wait_until(lambda: self.count_sent_reads() > expected_count)

    def hold_fault(self, serving_operator: str | None) -> None:
        """Let the fault last. Steps must commit at serving_operator, if there is one."""
        start_time, read_count = time.time(), self.count_sent_reads()
        end_time = time.monotonic() + self.duration_seconds
        if serving_operator:
            self.wait_for_steps(serving_operator)
        time.sleep(max(0, end_time - time.monotonic()))
        self.wait_for_reads(read_count)
        self.hold_intervals.append((start_time, time.time()))

    def kill_temporarily(self, names: Sequence[str]) -> None:
        self.cluster.kill_processes(*names)
        self.hold_fault(self._select_survivor(names))
        self.cluster.start_processes(*names)

    def pause_temporarily(self, names: Sequence[str]) -> None:
        self.cluster.send_signal(signal.SIGSTOP, *names)
        self.cluster.signal_children(signal.SIGSTOP, names)
        self.hold_fault(self._select_survivor(names))
        self.cluster.signal_children(signal.SIGCONT, names)
        self.cluster.send_signal(signal.SIGCONT, *names)

    def partition_temporarily(self, serving_operator: str | None, *sides: Sequence[str]) -> None:
        self.cluster.proxies.set_partition(*sides)
        self.hold_fault(serving_operator)
        self.cluster.proxies.set_partition()

    def impair_temporarily(self, name: str, fault_name: str, problem_code: str) -> None:
        """The status must name the cause. An impaired leader must hand over for good."""
        cluster, operator, start_time = self.cluster, self.followers[0], time.monotonic()

        def wait_for_status(event_name: str, predicate: Callable[[dict], object]) -> dict:
            def read_matching_status() -> dict | None:
                status = cluster.read_document(operator, "/v1/status")
                return status if status and predicate(status) else None

            status = wait_until(read_matching_status)
            self.delays_seconds[event_name] = round(time.monotonic() - start_time, 2)
            return status

        with cluster.impair_process(name, fault_name):
            if name == self.leader:
                wait_for_status("handover", lambda each: each["leader_name"] not in (None, name))
            wait_for_status(
                "status",
                lambda each: problem_code in (x["code"] for x in each["health"]["problems"]),
            )
            self.hold_fault(operator)
            status = wait_for_status("end", lambda each: each["leader_name"])
            assert status["leader_name"] != name, f"{name} leads again"

    def sample_nodes(self) -> list[str]:
        return self.generator.sample(self.cluster.nodes, max(1, len(self.cluster.nodes) // 10))

    def _select_survivor(self, names: Sequence[str]) -> str:
        return next(name for name in self.followers if name not in names)

    def _find_healthy_leader(self) -> dict | None:
        cluster = self.cluster
        assert not (names := cluster.list_exited_processes()), f"{names} exited by themselves"
        statuses = cluster.read_statuses()
        roles = sorted(status["role"] for status in statuses)
        if roles != ["follower"] * (len(cluster.operators) - 1) + ["leader"]:
            return None
        leader = next(status for status in statuses if status["role"] == "leader")
        is_complete = (leader["ready_node_count"], leader["relay_count"]) == (
            len(cluster.nodes),
            len(cluster.relays),
        )
        return leader if is_complete else None


FAULTS: dict[str, Callable[[Scenario], None]] = {}


def register_fault(inject: Callable[[Scenario], None]) -> Callable[[Scenario], None]:
    FAULTS[inject.__name__] = inject
    return inject


@register_fault
def kill_leader(scenario: Scenario) -> None:
    scenario.kill_temporarily([scenario.leader])


@register_fault
def pause_leader(scenario: Scenario) -> None:
    """The leader wakes with requests queued that were sent after its successor's commits."""
    scenario.pause_temporarily([scenario.leader])


@register_fault
def pause_consensus_process(scenario: Scenario) -> None:
    """The leader's HTTP processes keep running, with read replicas that become stale."""
    scenario.cluster.send_signal(signal.SIGSTOP, scenario.leader)
    scenario.hold_fault(scenario.followers[0])
    scenario.cluster.send_signal(signal.SIGCONT, scenario.leader)


@register_fault
def kill_children(scenario: Scenario) -> None:
    """One operator keeps its HTTP processes, so every revocation must be answered."""
    cluster = scenario.cluster
    for kind in ("planner", "mask", "http"):
        names = [scenario.leader, *scenario.followers[1:]] if kind == "http" else cluster.operators
        child_count = cluster.signal_children(signal.SIGKILL, names, kind)
        assert child_count >= len(names), f"only {child_count} {kind} processes ran"
        scenario.wait_for_steps(scenario.leader)


@register_fault
def pause_workers(scenario: Scenario) -> None:
    """The leader's workers never continue, so it must replace them."""
    for kind in ("planner", "mask"):
        assert scenario.cluster.signal_children(signal.SIGSTOP, [scenario.leader], kind)
    scenario.hold_fault(scenario.leader)


@register_fault
def kill_followers(scenario: Scenario) -> None:
    scenario.kill_temporarily(scenario.followers[: scenario.minority_size])


@register_fault
def pause_followers(scenario: Scenario) -> None:
    scenario.pause_temporarily(scenario.followers[: scenario.minority_size])


@register_fault
def kill_relay(scenario: Scenario) -> None:
    scenario.kill_temporarily([scenario.generator.choice(scenario.cluster.relays)])


@register_fault
def pause_relay(scenario: Scenario) -> None:
    """Nodes may all have moved to one relay, so each relay is paused in turn."""
    for relay in scenario.cluster.relays:
        scenario.pause_temporarily([relay])


@register_fault
def kill_nodes(scenario: Scenario) -> None:
    scenario.kill_temporarily(scenario.sample_nodes())


@register_fault
def pause_nodes(scenario: Scenario) -> None:
    scenario.pause_temporarily(scenario.sample_nodes())


@register_fault
def pause_region(scenario: Scenario) -> None:
    """Enough residents remain for a cohort, so only a job's outage limit prevents its steps."""
    cluster = scenario.cluster
    names = scenario.generator.sample(cluster.nodes, 2 * len(cluster.nodes) // 5)
    cluster.send_signal(signal.SIGSTOP, *names)
    scenario.wait_for_nodes(len(cluster.nodes) - len(names))
    scenario.hold_fault(None)
    cluster.send_signal(signal.SIGCONT, *names)


GRAY_FAULT_NAMES = "hang_node", "slow_down_node", "hide_relays_from_leader", "slow_down_leader_disk"


@register_fault
def hang_node(scenario: Scenario) -> None:
    scenario.impair_temporarily(scenario.sample_nodes()[0], "hang", "nodes_overdue")


@register_fault
def slow_down_node(scenario: Scenario) -> None:
    """It is 50 times slower, which makes it overdue only if its peers take long enough."""
    with scenario.cluster.impair_process(scenario.sample_nodes()[0], "slow"):
        scenario.hold_fault(scenario.leader)


@register_fault
def hide_relays_from_leader(scenario: Scenario) -> None:
    scenario.impair_temporarily(scenario.leader, "no_relays", "operator_missing_relays")


@register_fault
def slow_down_leader_disk(scenario: Scenario) -> None:
    scenario.impair_temporarily(scenario.leader, "slow_writes", "operator_slow_writes")


@register_fault
def isolate_leader(scenario: Scenario) -> None:
    """The leader is in the minority, and every relay still reaches both sides."""
    operators, size = [scenario.leader, *scenario.followers], scenario.minority_size
    scenario.partition_temporarily(operators[-1], operators[:size], operators[size:])


@register_fault
def isolate_leader_with_relay(scenario: Scenario) -> None:
    """One relay and its nodes reach only the minority, so the majority may pause the job."""
    operators, size = [scenario.leader, *scenario.followers], scenario.minority_size
    relay, *other_relays = scenario.cluster.relays
    scenario.partition_temporarily(
        None, [*operators[:size], relay], [*operators[size:], *other_relays]
    )


@register_fault
def isolate_followers(scenario: Scenario) -> None:
    followers, size = scenario.followers, scenario.minority_size
    majority = [scenario.leader, *followers[size:], *scenario.cluster.relays]
    scenario.partition_temporarily(scenario.leader, followers[:size], majority)


@register_fault
def partition_three_ways(scenario: Scenario) -> None:
    operators = [scenario.leader, *scenario.followers]
    scenario.partition_temporarily(None, *(operators[start::3] for start in range(3)))


@register_fault
def restore_old_operator(scenario: Scenario) -> None:
    """One holder of the latest commits returns on an old disk while the others are down.

    With the operators that were cut off it forms a majority that lacks those commits.
    """
    cluster, followers, size = scenario.cluster, scenario.followers, scenario.minority_size
    holders = [scenario.leader, *followers[size:]]
    restored = holders[-1]
    copy = cluster.copy_directory(restored)
    cluster.proxies.set_partition(followers[:size], holders)
    scenario.wait_for_steps(restored)
    cluster.kill_processes(*holders)
    cluster.replace_directory(restored, copy)
    cluster.proxies.set_partition(discards_held_data=True)
    cluster.start_processes(restored)
    scenario.hold_fault(None)
    cluster.start_processes(*holders[:-1])


@register_fault
def wipe_operator(scenario: Scenario) -> None:
    scenario.cluster.kill_processes(scenario.leader)
    scenario.cluster.replace_directory(scenario.leader, None)
    scenario.cluster.start_processes(scenario.leader)


@register_fault
def restore_backup(scenario: Scenario) -> None:
    cluster, leader, backup_name = scenario.cluster, scenario.leader, f"backup-{scenario.term}"
    cluster.run_operator_command("backup", scenario.followers[0], backup_name)
    scenario.wait_for_steps(leader)
    cluster.kill_processes(leader)
    cluster.replace_directory(leader, None)
    cluster.layout.restore_credentials(leader)
    cluster.run_operator_command("restore", leader, backup_name)
    cluster.start_processes(leader)


@register_fault
def restart_prepared_operator(scenario: Scenario) -> None:
    """The leader returns on caches that were built while it served, and lack later steps."""
    scenario.cluster.run_operator_command("prepare", scenario.leader)
    scenario.wait_for_steps(scenario.leader)
    scenario.kill_temporarily([scenario.leader])


@register_fault
def restore_old_node(scenario: Scenario) -> None:
    """One node returns with an old checkpoint, and one with a store from before an import."""
    cluster = scenario.cluster
    current, outdated = scenario.generator.sample(cluster.nodes, 2)
    copies = {name: cluster.copy_directory(name) for name in (current, outdated)}
    cluster.import_diaries(outdated)
    scenario.wait_for_nodes(len(cluster.nodes))
    scenario.hold_fault(scenario.leader)
    cluster.kill_processes(*copies)
    for name, copy in copies.items():
        cluster.replace_directory(name, copy)
    cluster.start_node_unrepaired(outdated)
    cluster.start_processes(current)
    scenario.wait_for_nodes(len(cluster.nodes) - 1)
    scenario.hold_fault(scenario.leader)
    ready_count = max(status["ready_node_count"] for status in cluster.read_statuses())
    assert ready_count < len(cluster.nodes), f"{outdated} serves queries from an outdated store"
    cluster.import_diaries(outdated)


@register_fault
def kill_all_operators(scenario: Scenario) -> None:
    scenario.cluster.kill_processes(*scenario.cluster.operators)
    scenario.cluster.start_processes(*scenario.cluster.operators)
