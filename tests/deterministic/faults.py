"""Injects random faults into a cluster, within the fault model, and then ends them.

The fault model: any processes may crash, pause or be cut off at any time. The operators that have
lost data and not yet recovered are a minority of every membership in use. An administrator
forces recoveries only of intact disks.
"""

import contextlib
import functools

from choiceledger.consensus.membership import MembershipError
from tests.deterministic.cluster import Cluster, ReplicaProcess, create_member
from tests.deterministic.disk import EMPTY_IMAGE, PowerLossError
from tests.deterministic.network import NetworkConditions
from tests.deterministic.process import Process

_LEASE_CHECK_DELAY_MS = 1000
_MAX_OPERATOR_COUNT = 12


def _get_log_position(entries: tuple) -> tuple[int, int]:
    return (entries[-1].term, len(entries)) if entries else (0, 0)


class FaultInjector:
    """Each seed draws its own mix of faults, so that rare combinations dominate some runs."""

    mean_intervals_ms = (100, 300, 300, 800)

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._random = random = cluster.scheduler.random
        self._is_enabled = True
        self._founder_count = len(cluster.operators)
        self._smallest_sizes_by_epoch: dict[int, int] = {}
        self._has_forced_recovery = False
        self._can_leases_expire = False
        self._crashing_operator: ReplicaProcess | None = None
        self._mean_interval_ms = random.choice(self.mean_intervals_ms)
        self._mean_duration_ms = random.choice([50, 400, 1500])
        self._write_crash_probability = random.choice([0, 0, 0.002, 0.02])
        self._tick_interval_ms = random.choice([50, 70, 100])
        self._faults = self.list_faults()
        self._weights = [random.choice([0, 1, 1, 4]) * w + 1e-3 for w in self._faults.values()]
        for process in cluster.processes:
            self._configure_process(process)

    def list_faults(self) -> dict:
        """Return the faults with their relative frequencies."""
        return {
            self.crash_process: 3,
            self.kill_operator: 1,
            self.reset_links: 1,
            self.crash_leader_at_next_write: 2,
            self.crash_all_operators: 0.3,
            self.pause_process: 2,
            self.pause_and_isolate_leader: 1,
            self.jump_clock: 1,
            self.partition_network: 2,
            self.isolate_process: 2,
            self.block_one_way: 1,
            self.flap_links: 1,
            self.heal_network: 3,
            self.degrade_network: 1,
            self.replay_frames: 2,
            self.restore_disk: 3,
            self.restore_disk_and_crash_leader: 1,
            self.change_membership: 2,
            self.force_recovery_of_survivors: 0.2,
        }

    def run_for(self, duration_ms: float) -> None:
        """Inject faults for duration_ms. Then repair everything, and stop retired operators."""
        cluster = self._cluster
        stop_ms = cluster.scheduler.now_ms + duration_ms
        while cluster.scheduler.now_ms < stop_ms:
            cluster.run_for(self._random.expovariate(1 / self._mean_interval_ms))
            self._random.choices(list(self._faults), self._weights)[0]()
        self._is_enabled = False
        cluster.network.heal()
        cluster.network.conditions = NetworkConditions()
        for process in cluster.processes:
            process.clock_offset_ms = 0
            process.resume()
            self._start_process(process)
        cluster.crash(filter(self._is_retired, cluster.processes))
        cluster.scheduler.schedule(_LEASE_CHECK_DELAY_MS, self._force_recovery_of_expired_leases)

    def _force_recovery_of_expired_leases(self) -> None:
        """A majority was down at once, after its clocks had been more than a day behind."""
        operators = [each for each in self._cluster.operators.values() if each.is_running]
        waiting = [
            o for o in operators if "had no leader" in o.replica.get_status().recovery_detail
        ]
        if waiting and self._can_leases_expire:
            latest_log = max((o.disk.image.entries for o in operators), key=_get_log_position)
            names = [entry.membership.names for entry in latest_log if entry.membership][-1]
            for operator in waiting:
                with contextlib.suppress(MembershipError):
                    operator.force_recovery(names)

    def crash_process(self) -> None:
        self._restart_process(self._choose_process())

    def kill_operator(self) -> None:
        """Unlike a power loss, a kill closes the operator's links."""
        operator = self._choose_operator()
        self._restart_process(operator)
        cluster, peers = self._cluster, list(self._cluster.operators.values())
        delay_ms = cluster.network.conditions.latency_ms
        cluster.scheduler.schedule(delay_ms, cluster.close_links, operator, peers)

    def reset_links(self) -> None:
        peers = [each for each in self._cluster.operators.values() if self._random.random() < 0.7]
        self._cluster.close_links(self._choose_operator(), peers)

    def crash_leader_at_next_write(self) -> None:
        self._crashing_operator = self._cluster.find_leader()

    def crash_all_operators(self) -> None:
        for operator in self._cluster.operators.values():
            self._restart_process(operator)

    def pause_process(self) -> None:
        process = self._choose_process()
        process.pause()
        self._cluster.scheduler.schedule(2 * self._draw_duration_ms(), process.resume)

    def pause_and_isolate_leader(self) -> None:
        """The leader wakes after its successor is elected, and does not know that."""
        cluster = self._cluster
        if leader := cluster.find_leader():
            leader.pause()
            cluster.partition([leader], [o for o in cluster.operators.values() if o is not leader])
            cluster.scheduler.schedule(self._random.uniform(800, 1500), leader.resume)
            cluster.scheduler.schedule(2500, self.heal_network)

    def jump_clock(self) -> None:
        magnitude_ms = self._random.choice([500, 60_000, 10**9])
        self._choose_process().clock_offset_ms = self._random.uniform(-1, 1) * magnitude_ms
        # Only the largest jumps exceed a lease. After the others, recovery must need no forced
        # recovery.
        self._can_leases_expire |= magnitude_ms == 10**9

    def partition_network(self) -> None:
        sides: list[list[Process]] = [[] for _ in range(self._random.choice([2, 2, 3]))]
        for process in self._cluster.processes:
            self._random.choice(sides).append(process)
        self._cluster.network.heal()
        self._cluster.partition(*sides)
        self._schedule_heal()

    def isolate_process(self) -> None:
        isolated = self._choose_process()
        others = [o for o in self._cluster.operators.values() if o is not isolated]
        self._cluster.partition([isolated], others)
        self._schedule_heal()

    def block_one_way(self) -> None:
        names = [process.name for process in self._cluster.processes]
        sides = [[self._choose_process().name], self._random.sample(names, len(names) // 2 + 1)]
        self._random.shuffle(sides)
        self._cluster.network.block(*sides)
        self._schedule_heal()

    def flap_links(self) -> None:
        """Change the operators' links faster than any timeout, while disks are restored."""
        cluster, random = self._cluster, self._random
        for _ in range(8):
            leader = cluster.find_leader()
            cluster.network.heal()
            for operator in cluster.operators.values():
                if leader and random.random() < 0.75:
                    cluster.partition([leader], [operator])
                elif random.random() < 0.3:
                    cluster.partition([self._choose_operator()], [operator])
            cluster.run_for(random.uniform(0, 200))
            if operator := self.restore_disk():
                cluster.network.block([leader.name] if leader else [], [operator.name])
                self._start_process(operator)
                cluster.run_for(random.uniform(0, 50))
        self._schedule_heal()

    def heal_network(self) -> None:
        self._cluster.network.heal()

    def degrade_network(self) -> None:
        choose = self._random.choice
        self._cluster.network.conditions = NetworkConditions(
            latency_ms=choose([0.2, 1, 10, 40]),
            loss_probability=choose([0, 0, 0.02, 0.2]),
            duplication_probability=choose([0, 0.02, 0.2]),
            delay_probability=choose([0, 0.05, 0.5]),
            max_delay_ms=choose([20, 500, 5000]),
        )

    def replay_frames(self) -> None:
        self._cluster.network.replay_frames(self._choose_process().name)

    def restore_disk(self) -> ReplicaProcess | None:
        """Drop an operator's last few writes, restore any older copy, or wipe its disk."""
        operator = self._choose_operator()
        if self._has_forced_recovery or not self._tolerates_data_loss(
            self._get_smallest_size(), operator
        ):
            return None
        history = operator.disk.history
        candidates = self._random.choice([history[-3:], history[-12:], history, [EMPTY_IMAGE]])
        operator.restore_disk(self._random.choice(candidates))
        self._restart_process(operator)
        return operator

    def restore_disk_and_crash_leader(self) -> None:
        leader = self._cluster.find_leader()
        self.restore_disk()
        if leader:
            self._restart_process(leader)
        self.heal_network()

    def change_membership(self) -> None:
        """Add or remove an operator, keeping the size within one of the founding size."""
        cluster, leader = self._cluster, self._cluster.find_leader()
        if leader is None:
            return
        current = leader.replica.membership
        members = list(current.members)
        if len(members) + self._random.choice([0, 1]) > max(self._founder_count, 1.5):
            members.remove(self._random.choice(members))
        else:
            members.append(create_member(self._get_new_operator().name))
        if len(cluster.operators) < _MAX_OPERATOR_COUNT and self._tolerates_data_loss(len(members)):
            with contextlib.suppress(MembershipError):
                leader.propose_membership(members)
                sizes, epoch = self._smallest_sizes_by_epoch, current.epoch + 1
                sizes[epoch] = min(len(members), sizes.get(epoch, len(members)))

    def force_recovery_of_survivors(self) -> None:
        """Lose power everywhere, and bring back only a majority for some time."""
        cluster = self._cluster
        members = cluster.members
        intact = [o for o in members if o.disk.image.entries and not o.has_lost_data]
        if len(intact) <= len(members) // 2:
            return
        self._has_forced_recovery = True
        survivors = self._random.sample(intact, len(members) // 2 + 1)
        for operator in members:
            operator.crash()
            if operator in survivors:
                operator.start()
                with contextlib.suppress(MembershipError):
                    operator.force_recovery([survivor.name for survivor in survivors])
            else:
                cluster.scheduler.schedule(
                    self._random.uniform(0, 3000), self._start_process, operator
                )

    def _get_new_operator(self) -> ReplicaProcess:
        cluster = self._cluster
        operator = list(cluster.operators.values())[-1]
        if any(operator.name in membership.names for membership in cluster.log.memberships) or (
            operator.name in cluster.find_leader().replica.membership.names
        ):
            operator = cluster.create_operator()
            self._configure_process(operator)
            self._restart_process(operator)
        return operator

    def _get_smallest_size(self) -> int:
        committed = self._cluster.log.memberships[-1]
        proposed_sizes = self._smallest_sizes_by_epoch.items()
        return min([len(committed.members), *(s for e, s in proposed_sizes if e > committed.epoch)])

    def _tolerates_data_loss(self, size: int, victim: ReplicaProcess | None = None) -> bool:
        operators = self._cluster.operators.values()
        lost_count = sum(o.has_lost_data or o is victim for o in operators)
        if lost_count:
            # Others cannot tell a new operator's empty disk from a wiped one.
            lost_count += sum(
                not o.disk.image.entries and not o.has_lost_data and o is not victim
                for o in operators
            )
        return 2 * lost_count < size

    def _is_retired(self, process: Process) -> bool:
        *earlier, latest = self._cluster.log.memberships
        return process.name not in latest.names and any(process.name in m.names for m in earlier)

    def _configure_process(self, process: Process) -> None:
        if isinstance(process, ReplicaProcess):
            process.tick_interval_ms = self._tick_interval_ms
            process.flush_delay_ms = self._random.choice([0, 0, 0.5, 5])
            process.disk.inject_write_fault = functools.partial(self._inject_write_fault, process)

    def _inject_write_fault(self, process: Process) -> None:
        probability = 0.3 if process is self._crashing_operator else self._write_crash_probability
        if self._is_enabled and self._random.random() < probability:
            self._crashing_operator = None
            self._cluster.scheduler.schedule(self._draw_duration_ms(), self._start_process, process)
            raise PowerLossError

    def _restart_process(self, process: Process) -> None:
        process.crash()
        self._cluster.scheduler.schedule(self._draw_duration_ms(), self._start_process, process)

    def _start_process(self, process: Process) -> None:
        if self._is_enabled or not self._is_retired(process):
            process.start()

    def _schedule_heal(self) -> None:
        self._cluster.scheduler.schedule(4 * self._draw_duration_ms(), self.heal_network)

    def _draw_duration_ms(self) -> float:
        return self._random.expovariate(1 / self._mean_duration_ms)

    def _choose_operator(self) -> ReplicaProcess:
        leader = self._cluster.find_leader()
        if leader and self._random.random() < 0.3:
            return leader
        return self._random.choice(list(self._cluster.operators.values()))

    def _choose_process(self) -> Process:
        if self._random.random() < 0.5:
            return self._choose_operator()
        return self._random.choice(self._cluster.processes)
