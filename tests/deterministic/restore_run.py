"""One seeded run of a growing consortium with restored backups and forced recoveries.

Retired operators keep running. Only a forced recovery of backups may lose entries, and the checker
then starts again from the recovered log, so it holds every operator to all that is committed
afterwards.
"""

from collections import Counter

import msgspec

from choiceledger.consensus.entries import LogEntry
from choiceledger.consensus.log import ForkError
from choiceledger.consensus.membership import MembershipError
from tests.deterministic.cluster import Cluster, ReplicaProcess, create_member
from tests.deterministic.disk import EMPTY_IMAGE, DiskImage
from tests.deterministic.faults import FaultInjector
from tests.deterministic.process import Process
from tests.deterministic.report import RunReport
from tests.deterministic.scheduler import require

_INCIDENT_COUNT = 6
_FAULT_DURATION_MS = 1500
_LEASE_WAIT_STEP_MS = 5 * 3_600_000


def create_backup(operator: ReplicaProcess) -> DiskImage:
    state, entries = operator.disk.image
    return DiskImage(msgspec.structs.replace(state, is_stale=True), entries)


class _AbandonableProcess(ReplicaProcess):
    """While is_abandoned, its disk may hold a ledger that a forced recovery has replaced."""

    is_abandoned = False

    def check_replica(self) -> None:
        if self.is_abandoned and (entry := self.cluster.recovery_entry):
            self.is_abandoned = self.replica.get_hash(entry.index) != entry.hash
        if not self.is_abandoned:
            super().check_replica()

    def receive_frame(self, sender: Process, frame: bytes) -> None:
        try:
            super().receive_frame(sender, frame)
        except ForkError:
            require(self.is_abandoned, f"P1: {self.name} stopped on the vouched ledger")
            self.restore_disk(EMPTY_IMAGE)
            self.start()


class _RestorableCluster(Cluster):
    """recovery_entry is the first confirmed entry after the latest forced recovery of backups."""

    operator_class = _AbandonableProcess
    recovery_entry: LogEntry | None = None


class _OrdinaryFaultInjector(FaultInjector):
    """Leaves membership changes and forced recoveries to the run. It has no effect afterwards."""

    _is_finished = False

    def list_faults(self) -> dict:
        excluded_faults = self.change_membership, self.force_recovery_of_survivors
        return {k: v for k, v in super().list_faults().items() if k not in excluded_faults}

    def run_for(self, duration_ms: float) -> None:
        super().run_for(duration_ms)
        self._is_finished = True

    def heal_network(self) -> None:
        if not self._is_finished:
            super().heal_network()

    def _start_process(self, process: Process) -> None:
        if not self._is_finished:
            super()._start_process(process)


class _RestoreRun:
    def __init__(self, operator_count: int, seed: int) -> None:
        self.cluster = _RestorableCluster(min(operator_count, 1 + seed % 3), seed)
        self.counts: Counter[str] = Counter()
        self._operator_count = operator_count
        self._random = self.cluster.scheduler.random
        self._backups = [create_backup(self.cluster.members[0])]
        # Each has the disks of a whole membership.
        self._image_sets: list[dict[ReplicaProcess, DiskImage]] = []

    def run(self) -> None:
        incidents = [
            self._inject_ordinary_faults,
            self._restore_minority,
            self._start_images_of_minority,
            self._force_recovery_of_intact_disks,
            self._force_recovery_of_backups,
        ]
        self._repair_cluster()
        for _ in range(_INCIDENT_COUNT):
            self._change_operators()
            incident = self._random.choice(incidents)
            incident()
            self.counts[incident.__name__.lstrip("_")] += 1
            self._repair_cluster()

    def _repair_cluster(self) -> None:
        cluster = self.cluster
        cluster.network.heal()
        cluster.start()
        self._commit_entry()
        cluster.wait_for_convergence()
        cluster.wait_until(lambda: not any(o.is_abandoned for o in cluster.members), "catch-up")
        self._backups.append(create_backup(self._random.choice(cluster.members)))
        images = {operator: operator.disk.image for operator in cluster.members}
        if all(image.state.lease_time_ms is not None for image in images.values()):
            self._image_sets.append(images)
        for operator in cluster.operators.values():
            # An image without a lease is not recognized. See docs/consensus.md for that limit.
            operator.disk.history = [operator.disk.image]
            if operator.is_abandoned:
                operator.restore_disk(EMPTY_IMAGE)
                operator.disk.history, operator.is_abandoned = [EMPTY_IMAGE], False
                operator.start()

    def _commit_entry(self) -> LogEntry:
        cluster = self.cluster

        def try_commit() -> LogEntry | None:
            entry = cluster.wait_for_leader().replica.propose(self._random.randbytes(8))
            cluster.run_for(150)
            return entry if cluster.is_committed(entry) else None

        return cluster.wait_until(try_commit, "new commit")

    def _change_operators(self) -> None:
        """Perhaps retire an operator, and then grow to the full size."""
        cluster = self.cluster
        if len(cluster.members) > 2 and self._random.random() < 0.4:
            retired = self._random.choice(cluster.members)
            self._set_members([each for each in cluster.members if each is not retired])
        while len(cluster.members) < self._operator_count:
            joiner = cluster.create_operator()
            joiner.tick_interval_ms = 50
            joiner.start()
            self._set_members([*cluster.members, joiner])

    def _set_members(self, operators: list[ReplicaProcess]) -> None:
        cluster = self.cluster

        def try_change() -> bool:
            try:
                replica = cluster.wait_for_leader().replica
                replica.propose_membership([create_member(each.name) for each in operators])
            except MembershipError as error:
                if "would become a minority" in str(error):
                    cluster.skipped_ms += _LEASE_WAIT_STEP_MS
            cluster.run_for(150)
            return cluster.members == operators

        cluster.wait_until(try_change, "membership change")
        self._repair_cluster()

    def _inject_ordinary_faults(self) -> None:
        _OrdinaryFaultInjector(self.cluster).run_for(_FAULT_DURATION_MS)

    def _restore_minority(self) -> None:
        """The restored operators first reach only one another and the retired ones."""
        cluster, random = self.cluster, self._random
        members, backup = cluster.members, random.choice(self._backups)
        if random.random() < 0.3:
            random.shuffle(members)
        restored, intact = members[: (len(members) - 1) // 2], members[(len(members) - 1) // 2 :]
        cluster.partition(intact, [o for o in cluster.operators.values() if o not in intact])
        for operator in restored:
            operator.restore_disk(backup)
            operator.is_abandoned = not cluster.is_committed(backup.entries[-1])
            operator.start()
        cluster.run_for(random.uniform(0, 2500))
        if random.random() < 0.3:
            cluster.crash(cluster.processes)
            cluster.network.heal()
            cluster.start()
            cluster.run_for(500)
            self._force_recovery(intact)

    def _start_images_of_minority(self) -> None:
        """A whole earlier membership, retired operators included, starts apart from the others."""
        cluster, members = self.cluster, set(self.cluster.members)
        image_sets = [
            each for each in self._image_sets if 2 * len(members & {*each}) < len(members)
        ]
        if not image_sets:
            return
        images = self._random.choice(image_sets)
        cluster.partition(images, [o for o in cluster.operators.values() if o not in images])
        for operator, image in images.items():
            operator.restore_disk(image)
            operator.start()
        cluster.run_for(2500)
        require(
            not any(operator.replica.is_recovered for operator in images),
            "P1: disk images of a minority recovered without a vouch",
        )
        self.counts["started_image_sets"] += 1

    def _force_recovery_of_intact_disks(self) -> None:
        cluster, members = self.cluster, self.cluster.members
        survivors = self._random.sample(members, len(members) // 2 + 1)
        cluster.crash(cluster.processes)
        self._force_recovery(survivors)
        if self._random.random() < 0.7:
            self._commit_entry()

    def _force_recovery_of_backups(self) -> None:
        cluster, random = self.cluster, self._random
        backup = random.choice(self._backups)
        names = [entry.membership.names for entry in backup.entries if entry.membership][-1]
        members = [cluster.operators[name] for name in names]
        survivors = random.sample(members, random.choice([len(members) // 2 + 1, len(members)]))
        if not set(survivors) & set(cluster.members):
            return  # The present operators would go on as a second consortium.
        absent = [each for each in cluster.operators.values() if each not in survivors]
        isolated = [o for o in absent if o is cluster.find_leader() and random.random() < 0.5]
        cluster.crash(each for each in cluster.processes if each not in isolated)
        cluster.partition(survivors, isolated)
        cluster.forget_commits()
        cluster.recovery_entry, self._image_sets = None, []
        for operator in absent:
            operator.is_abandoned = True
        for operator in survivors:
            operator.restore_disk(backup)
            operator.is_abandoned = False
            operator.start()
        cluster.run_for(random.uniform(0, 1000))
        require(
            not any(operator.replica.is_recovered for operator in survivors),
            "P1: restored backups recovered without a vouch",
        )
        self._force_recovery(survivors)
        cluster.recovery_entry = self._commit_entry()
        cluster.network.heal()
        for operator in random.sample(absent, min(2, len(absent))):
            operator.start()
            cluster.run_for(random.uniform(0, 500))
            self._commit_entry()

    def _force_recovery(self, survivors: list[ReplicaProcess]) -> None:
        """The administrator remembers no earlier recovery, so only the time numbers this one."""
        cluster = self.cluster
        cluster.start(survivors)
        cluster.run_for(1000)
        number = int(cluster.scheduler.now_ms // 1000)
        for operator in survivors:
            operator.replica.force_recovery([survivor.name for survivor in survivors], number)
            cluster.run_for(self._random.choice([0, 0, 50, 1000]))


def run_restore_seed(operator_count: int, seed: int) -> RunReport:
    run = _RestoreRun(operator_count, seed)
    run.run()
    return RunReport.create(run.cluster, run.counts)
