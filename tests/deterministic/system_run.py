"""One seeded run of the whole system: jobs, consent changes and reads under faults."""

import contextlib
from random import Random

import msgspec
from pyroaring import BitMap

from choiceledger.ledger import entries
from choiceledger.ledger.jobs.records import JobState
from choiceledger.ledger.outcomes import ErrorCode, Outcome
from choiceledger.operator.commands import COMMAND_TIMEOUT_MS
from choiceledger.operator.messages import Command
from choiceledger.privacy.accounting import DEFAULT_DELTA, convert_rho_units_to_epsilon
from tests.deterministic import fixtures
from tests.deterministic.bit_flips import SITES, arm_flips
from tests.deterministic.faults import FaultInjector
from tests.deterministic.operator_process import OperatorProcess
from tests.deterministic.report import RunReport
from tests.deterministic.scheduler import require
from tests.deterministic.system import System
from tests.deterministic.system_processes import NodeProcess

FAULT_DURATION_MS = 10_000
_PROGRESS_TIMEOUT_MS = 60_000
_REVOCABLE_NODE_NAMES = (fixtures.get_node_name(4), fixtures.get_node_name(5))
# Below the minimum charge, with queries that are below it, and an ordinary one.
_JOB_EPSILONS = (0.04, 0.05, 0.1, 1.0, 1.0, 1.0, 1.0)
_LATE_RESIDENT_COUNT = 3
# The last one can spare one large node, and the default none.
_OUTAGE_LIMITS = (entries.NO_OUTAGE_LIMITS, entries.OutageLimits(), entries.OutageLimits(25, 25))
# Half of a job of epsilon 1.
_MAX_SPARE_RHO_UNITS = 100_000_000


class SystemFaultInjector(FaultInjector):
    """Adds the faults of data nodes. Its intervals are longer, so that queries get through."""

    mean_intervals_ms = (200, 500, 500, 1200)

    def __init__(self, system: System) -> None:
        super().__init__(system)
        self._system = system
        self._import_counter = 1
        self._founding_nodes = list(system.nodes)

    def list_faults(self) -> dict:
        return super().list_faults() | {
            self.restart_node: 2,
            self.restore_node: 1,
            self.import_diaries: 1,
            self.start_twin: 0.5,
            self.slow_down_disk: 0.5,
            self.block_relays: 0.5,
        }

    def run_for(self, duration_ms: float) -> None:
        super().run_for(duration_ms)
        system = self._system
        for operator in system.operators.values():
            operator.write_ms = 0
        system.crash(system.nodes[len(self._founding_nodes) :])
        twin_names = {twin.name for twin in system.nodes[len(self._founding_nodes) :]}
        system.nodes = self._founding_nodes
        for node in system.nodes:
            record = system.promises.reference.registry.nodes_by_name.get(node.name)
            is_complete = len(node.store.residents) == fixtures.NODE_SIZES[node.node_index]
            if not is_complete or not record or node.store.import_counter < self._import_counter:
                self._import_residents(node)
            if node.name in twin_names:
                # Otherwise it notices the twin's session only at its next refresh, in a minute.
                node.crash()
                node.start()

    def slow_down_disk(self) -> None:
        self._choose_operator().write_ms = self._random.choice([0, 200, 500])

    def block_relays(self) -> None:
        """An operator hears no relay, or no relay hears it, until the network is next healed."""
        sides = [list(self._system.relays), [self._choose_operator().name]]
        self._random.shuffle(sides)
        self._system.network.block(*sides)

    def restart_node(self) -> None:
        """Restart a node at once, and deliver its earlier frames again when it is ready."""
        node = self._random.choice(self._founding_nodes)
        node.crash()
        node.start()
        for _ in range(3):
            delay_ms = self._random.uniform(0, 500)
            self._system.scheduler.schedule(delay_ms, self._system.network.replay_frames, node.name)

    def restore_node(self) -> None:
        node = self._random.choice(self._founding_nodes)
        node.crash()
        node.checkpoint, node.versions = None, {}
        old_residents = fixtures.get_residents(node.node_index)[_LATE_RESIDENT_COUNT:]
        node.store = self._random.choice([fixtures.Store(1, old_residents), fixtures.Store(0, ())])
        self._restart_process(node)
        self._system.scheduler.schedule(2 * self._draw_duration_ms(), self.import_diaries, node)

    def import_diaries(self, node: NodeProcess | None = None) -> None:
        if self._is_enabled:
            self._import_residents(node or self._random.choice(self._founding_nodes))

    def start_twin(self) -> None:
        """Start a copy of a node that only seems to be dead."""
        node = self._random.choice(self._founding_nodes)
        node.pause()
        self._system.scheduler.schedule(2 * self._draw_duration_ms(), node.resume)
        twin = NodeProcess(node.node_index, self._system)
        twin.store = node.store
        self._system.nodes.append(twin)
        twin.start()

    def _import_residents(self, node: NodeProcess) -> None:
        self._import_counter += 1
        residents = fixtures.get_residents(node.node_index)
        counter, residents = self._import_counter, residents[:: self._random.choice([1, -1])]
        # Every second import changes diaries, so that jobs keep the previous store.
        node.import_store(
            fixtures.Store(counter, residents, diary_counter=1 if counter % 2 else counter)
        )

    def _start_process(self, process) -> None:
        if self._is_enabled or process in self._system.processes:
            super()._start_process(process)


class Workload:
    """Researchers, residents and an administrator, who contact operators at random."""

    def __init__(self, system: System, revokes_nodes: bool = True) -> None:
        self.is_enabled = True
        self._system = system
        self._random = system.scheduler.random
        self._mean_interval_ms = self._random.choice([40, 120])
        self._max_job_count = self._random.choice([1, 2, 2, 3])
        # Whether the limits change, and some jobs stall because they need almost everyone online.
        self._has_contention = self._random.random() < 0.4
        self._max_job_count += 2 * self._has_contention
        self._requests = {
            self.read_steps: 8,
            self.submit_job: 6,
            self.revoke_consent: 2,
            self.grant_consent: 2,
            self.save_snapshot: 1,
            self.cancel_job: self._random.choice([0.1, 0.1, 0.1, 0.1, 8]),
            self.set_limits: 1.5 * self._has_contention,
            self.set_search_quorum: 1,
            self.set_outage_limits: 1,
            self.revoke_node_credential: 0.05 * revokes_nodes,
        }

    def send_requests(self) -> None:
        if self.is_enabled:
            self._random.choices(list(self._requests), self._requests.values())[0]()
            delay_ms = self._random.expovariate(1 / self._mean_interval_ms)
            self._system.scheduler.schedule(delay_ms, self.send_requests)

    def stop_requests(self) -> None:
        """Then restore the default limits and cancel the jobs that can never finish."""
        self.is_enabled, system = False, self._system
        if not self._has_contention:
            return
        system.run_for(COMMAND_TIMEOUT_MS)
        jobs, time_ms = system.promises.reference.jobs, fixtures.START_TIME_MS
        system.commit_command(
            entries.JobLimitsSet(jobs.limits, entries.JobLimits(), "administrator", time_ms)
        )
        for job in list(jobs.active.values()):
            if job.submission.participation_percent > 50:
                researcher = job.submission.researcher
                system.commit_command(entries.JobCancelled(job.job_id, researcher, time_ms))

    def read_steps(self) -> None:
        """The later reads of a burst arrive while an earlier one is being confirmed."""
        system, operator = self._system, self._choose_operator()
        for _ in range(3):
            system.scheduler.schedule(self._random.expovariate(1 / 20), system.read_steps, operator)

    def submit_job(self) -> None:
        jobs = self._system.promises.reference.jobs
        if len(jobs.active) < self._max_job_count and self._system.find_leader():
            is_pipelined = self._random.random() < 0.5
            job = self._system.create_job(
                self._random.randint(1, 8) + 5 * is_pipelined,
                researcher=self._random.choice(["researcher", "researcher", "other"]),
                epsilon=self._random.choice(_JOB_EPSILONS),
                is_pipelined=is_pipelined,
            )
            job = msgspec.structs.replace(job, outage_limits=self._random.choice(_OUTAGE_LIMITS))
            if self._has_contention and self._random.random() < 0.3:
                job = msgspec.structs.replace(
                    job, participation_percent=self._random.choice([97, 100])
                )
            self._system.submit_command(self._choose_operator(), job)

    def cancel_job(self) -> None:
        for job in list(self._system.promises.reference.jobs.active.values())[:1]:
            time_ms = job.updated_at_ms
            cancellations = (
                entries.JobCancelled(job.job_id, job.submission.researcher, time_ms),
                entries.JobCancelledByAdministrator(job.job_id, "administrator", "", time_ms),
            )
            self._submit(self._random.choice(cancellations))

    def set_limits(self) -> None:
        current = self._system.promises.reference.jobs.limits
        limits = entries.JobLimits(
            started_jobs_per_researcher=self._random.choice([1, 1, 2, 4]),
            pause_timeout_ms=self._random.choice([1000, 3000, 10**6]),
            queries_in_flight=self._random.choice([1, 2, 16]),
        )
        self._submit(entries.JobLimitsSet(current, limits, "administrator", fixtures.START_TIME_MS))

    def set_search_quorum(self) -> None:
        """Among six nodes, the default quorum cannot spare one."""
        current = self._system.promises.reference.jobs.limits
        percent = self._random.choice([50, 60, 70, 70, 100])
        limits = msgspec.structs.replace(current, search_quorum_percent=percent)
        self._submit(entries.JobLimitsSet(current, limits, "administrator", fixtures.START_TIME_MS))

    def set_outage_limits(self) -> None:
        for job in list(self._system.promises.reference.jobs.active.values())[-1:]:
            limits = job.outage_limits, self._random.choice(_OUTAGE_LIMITS)
            nodes = self._random.choice([b"", job.missing_nodes.serialize()])
            self._submit(
                entries.OutageLimitsSet(job.job_id, job.submission.researcher, *limits, nodes)
            )

    def revoke_consent(self) -> None:
        self._submit(self._system.create_revocation(self._random.choice(fixtures.SIGNER_IDS)))

    def grant_consent(self) -> None:
        """Half of the grants leave an allowance that only a few more queries use up."""
        resident_id = self._random.choice(fixtures.SIGNER_IDS)
        epsilon = self._random.choice([0.5, 1.0, 1.5, 2.0, fixtures.LARGE_EPSILON])
        if self._random.random() < 0.5:
            residents = self._system.promises.model.residents
            spent = sum(each.spent for each in residents if each.resident_id == resident_id)
            allowance = spent + self._random.randint(1, _MAX_SPARE_RHO_UNITS)
            epsilon = convert_rho_units_to_epsilon(allowance, DEFAULT_DELTA)
        self._submit(self._system.create_grant(resident_id, epsilon))

    def revoke_node_credential(self) -> None:
        name = self._random.choice(_REVOCABLE_NODE_NAMES)
        self._submit(entries.CredentialRevoked(name, "administrator"))
        self._system.scheduler.schedule(2000, self._retire_residents, name)

    def _retire_residents(self, node_name: str) -> None:
        """Repeat this until it has committed, since jobs would wait for the node."""
        reference, model = self._system.promises.reference, self._system.promises.model
        rows = BitMap(x for x, each in enumerate(model.residents) if each.node_name == node_name)
        if node_name in reference.revoked_names and not model.retired_rows.issuperset(rows):
            self._submit(entries.ResidentsRetired(node_name, rows.serialize(), "administrator"))
        if not model.retired_rows.issuperset(rows):
            self._system.scheduler.schedule(2000, self._retire_residents, node_name)

    def save_snapshot(self) -> None:
        operator = self._choose_operator()
        operator.handle_event(operator.save_snapshot)

    def _submit(self, command: Command) -> None:
        outcomes = self._system.submit_command(self._choose_operator(), command)
        self._system.scheduler.schedule(2000, self._retry, command, outcomes)

    def _retry(self, command: Command, outcomes: list[Outcome]) -> None:
        """Repeat a command, as a client does when a reply is lost."""
        is_confirmed = outcomes and outcomes[0].error is not ErrorCode.REFUSED
        if self.is_enabled and is_confirmed and self._random.random() < 0.3:
            self._system.submit_command(self._choose_operator(), command, is_first_attempt=False)

    def _choose_operator(self) -> OperatorProcess:
        return self._random.choice(list(self._system.operators.values()))


def run_system_seed(operator_count: int, seed: int) -> RunReport:
    """Every fifth seed starts at ledger format 1, and upgrades its operators one by one.

    Every third seed also flips bits.
    """
    is_upgrade = seed % 5 == 4
    system = System(operator_count, seed, 1 if is_upgrade else entries.FORMAT_VERSION)
    scheduler, random = system.scheduler, system.scheduler.random
    for name in system.operators if is_upgrade else ():
        system.outdated_names.add(name)
        scheduler.schedule(random.uniform(0, 4000), system.outdated_names.remove, name)
    mean_scoring_time_ms = random.choice([60, 150, 300])
    system.draw_scoring_time_ms = lambda _: random.expovariate(1 / mean_scoring_time_ms)
    for node in system.nodes:
        if random.random() < 0.2:
            node.store = fixtures.Store(1, node.store.residents[_LATE_RESIDENT_COUNT:])
    faults, workload = SystemFaultInjector(system), Workload(system)
    for process in system.processes:
        scheduler.schedule(random.expovariate(1 / 30), process.start)
    workload.send_requests()
    # Most runs enrol first, so that the faults meet queries.
    system.run_for(random.choice([0, 1200, 1200, 1200]))
    system.worker_fault_probability = random.choice([0, 0.02, 0.1, 0.3])
    with contextlib.ExitStack() as stack:
        if seed % 3 == 2:
            _start_bit_flips(system, Random(seed), stack)
        faults.run_for(FAULT_DURATION_MS)
    system.worker_fault_probability = 0
    system.draw_scoring_time_ms = lambda _: 5
    workload.stop_requests()
    check_progress(system)
    return RunReport.create(system, system.promises.counts)


def _start_bit_flips(system: System, random: Random, stack: contextlib.ExitStack) -> None:
    """Flip bits until stack closes. An administrator soon ends each quarantine."""

    def reinstate_processes() -> None:
        faults, leader = system.promises.reference.faults, system.find_leader()
        for name in sorted(faults.quarantined_names) if leader else ():
            fault_count = faults.histories[name].fault_count
            entry = entries.QuarantineEnded(name, fault_count, "administrator", 0)
            system.submit_command(leader, entry)
        system.scheduler.schedule(3000, reinstate_processes)

    for name in random.sample(sorted(SITES), 4):
        flip_count, skip_count = random.choice([1, 1, 2, 5]), random.randrange(6)
        stack.enter_context(arm_flips(system, name, random, flip_count, skip_count))
    reinstate_processes()


def are_all_nodes_ready(system: System) -> bool:
    """Return whether every unrevoked node has enrolled its residents and the leader counts it.

    The leader's count alone is not sufficient: it lags behind an import, and includes nodes that
    were ready with an empty store.
    """
    reference, leader = system.promises.reference, system.find_leader()
    nodes = [node for node in system.nodes if node.name not in reference.revoked_names]
    for node in nodes:
        record, readiness = (
            reference.registry.nodes_by_name.get(node.name),
            node.core.sync.readiness,
        )
        if not record or not readiness or record.import_counter != node.store.import_counter:
            return False
        if len(reference.consent.get_roster(record.index)) != fixtures.NODE_SIZES[node.node_index]:
            return False
    return leader is not None and leader.core.get_status().ready_node_count >= len(nodes)


def _list_exhausted_jobs(system: System) -> list:
    """Return the jobs whose budget went to void queries."""
    return [job for job in system.promises.reference.jobs.active.values() if job.deficit_rho_units]


def check_progress(system: System) -> None:
    """After the faults: consent can change, every job ends, a new one finishes, and all agree."""
    reference = system.promises.reference
    system.commit_command(system.create_revocation(fixtures.SIGNER_IDS[0]))
    system.wait_until(lambda: reference.format_version == entries.FORMAT_VERSION, "upgrade")
    system.wait_until(lambda: are_all_nodes_ready(system), "ready nodes", _PROGRESS_TIMEOUT_MS, 100)
    # Submissions that waited for a leader can fill the job table, which would refuse a new job.
    while reference.jobs.active:
        system.wait_until(
            lambda: not reference.jobs.active or _list_exhausted_jobs(system),
            "end of jobs",
            _PROGRESS_TIMEOUT_MS,
            50,
        )
        for job in _list_exhausted_jobs(system):
            limits, researcher = job.outage_limits, job.submission.researcher
            system.commit_command(
                entries.OutageLimitsSet(job.job_id, researcher, limits, limits, b"")
            )
    job = system.create_job(step_count=2)
    system.commit_command(job)
    system.wait_until(lambda: not reference.jobs.active, "final job", _PROGRESS_TIMEOUT_MS, 50)
    final_job = system.get_job(job.job_id)
    require(final_job.state is JobState.FINISHED, f"progress: job failed: {final_job.reason}")

    def have_all_applied() -> bool:
        indexes = {operator.core.ledger.state.applied_index for operator in system.members}
        return indexes == {system.log.commit_index}

    system.wait_for_convergence()
    system.wait_until(have_all_applied, "agreement")
    for operator in system.members:
        system.promises.check_state(operator.core.ledger.state)
