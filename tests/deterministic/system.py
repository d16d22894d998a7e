"""The whole system: operators, relays and nodes, and the requests of their clients."""

import itertools
import logging
from collections.abc import Callable

import msgspec

from choiceledger.estimation.task import FitTask
from choiceledger.ledger import entries
from choiceledger.ledger.jobs.records import Job
from choiceledger.ledger.outcomes import ErrorCode, Outcome
from choiceledger.operator.messages import ArchiveReply, Command, PeerHeartbeat, SnapshotRequest
from choiceledger.privacy.accounting import DEFAULT_DELTA, convert_epsilon_to_rho_units
from choiceledger.tasks.registry import encode_task
from tests.deterministic import fixtures
from tests.deterministic.cluster import Cluster
from tests.deterministic.operator_process import OperatorProcess
from tests.deterministic.process import Process
from tests.deterministic.promise_checker import PromiseChecker
from tests.deterministic.scheduler import require
from tests.deterministic.system_processes import NodeProcess, RelayProcess

REVOCATION_TIMEOUT_MS = 10_000

# The cores log the faults that they survive, which would otherwise reach standard error.
logging.getLogger("choiceledger").addHandler(logging.NullHandler())


class System(Cluster):
    """outdated_names holds the operators that send and read only the heartbeat of format 1."""

    operator_class = OperatorProcess
    operators: dict[str, OperatorProcess]
    worker_fault_probability = 0.0

    def __init__(
        self, operator_count: int, seed: int = 0, format_version: int = entries.FORMAT_VERSION
    ) -> None:
        super().__init__(operator_count, seed, fixtures.create_genesis_payload(format_version))
        self.outdated_names: set[str] = set()
        # By process name and time, the one site at which bits were flipped.
        self.flipped_sites: dict[tuple[str, float], str] = {}
        self._attach_checker()
        self.relays = {name: RelayProcess(name, self) for name in ("relay-0", "relay-1")}
        self.nodes = [NodeProcess(index, self) for index in range(len(fixtures.NODE_SIZES))]
        self.draw_scoring_time_ms: Callable[[NodeProcess], float] = lambda _: 100
        self._request_numbers = itertools.count()

    @property
    def processes(self) -> list[Process]:
        return [*self.operators.values(), *self.relays.values(), *self.nodes]

    def forget_commits(self) -> None:
        """The masks and noise that nodes have used stay on record."""
        super().forget_commits()
        previous = self.promises
        self._attach_checker()
        self.promises.sums_by_mask, self.promises.noise = previous.sums_by_mask, previous.noise
        self.promises.predecessor = previous
        self.promises.commit_times_ms = previous.commit_times_ms

    def send_message(self, sender: Process, recipient: Process, message: object) -> None:
        match message:
            case PeerHeartbeat() if sender.name in self.outdated_names:
                is_upgraded = self.promises.reference.format_version > 1
                is_founder = (
                    self.promises.reference.membership.epoch == 1 and sender in self.members
                )
                require(not (is_upgraded and is_founder), "upgrade: an operator is outdated")
                message = PeerHeartbeat(message.time_ms, message.node_summary)
            case PeerHeartbeat() if recipient.name in self.outdated_names:
                message = PeerHeartbeat(message.time_ms, message.node_summary)
            case SnapshotRequest(offset=0):
                self.promises.counts["snapshot_transfers"] += 1
            case ArchiveReply():
                self.promises.counts["transferred_jobs"] += len(message.jobs)
        super().send_message(sender, recipient, message)

    def can_connect(self, client: Process, server: Process) -> bool:
        is_blocked = self.network.is_blocked
        return server.is_active and not (
            is_blocked(client.name, server.name) or is_blocked(server.name, client.name)
        )

    def list_entries(self, entry_type: type) -> list:
        """Return the committed payloads of one type, in log order."""
        payloads = (entries.decode_entry(each.payload) for each in self.log.entries if each.payload)
        return [payload for payload in payloads if isinstance(payload, entry_type)]

    def get_job(self, job_id: str) -> Job | None:
        return self.promises.reference.jobs.find_job(job_id)

    def wait_for_nodes(self, node_count: int) -> None:
        def are_nodes_ready() -> bool:
            leader = self.find_leader()
            return bool(leader) and leader.core.get_status().ready_node_count >= node_count

        self.wait_until(are_nodes_ready, "ready nodes", 60_000, 100)

    def create_job(
        self,
        step_count: int,
        timeout_ms: int = 3000,
        researcher: str = "researcher",
        epsilon: float = 1.0,
        is_pipelined: bool = False,
    ) -> entries.JobSubmitted:
        number = next(self._request_numbers)
        return entries.JobSubmitted(
            job_id=f"job-{number}",
            researcher=researcher,
            institution="university",
            name="",
            purpose=fixtures.PURPOSE,
            task=encode_task(FitTask(fixtures.PIPELINED_MODEL if is_pipelined else "", step_count)),
            parameter_names=("parameter",),
            column_names=fixtures.COLUMN_NAMES,
            epsilon=epsilon,
            delta=DEFAULT_DELTA,
            rho_units=convert_epsilon_to_rho_units(epsilon, DEFAULT_DELTA),
            seed=number,
            time_ms=fixtures.START_TIME_MS + int(self.scheduler.now_ms),
            timeout_ms=timeout_ms,
        )

    def create_revocation(self, resident_id: str) -> entries.ResidentSigned:
        return _sign_request(resident_id, entries.Revocation(str(next(self._request_numbers))), 0)

    def create_grant(self, resident_id: str, epsilon: float) -> entries.ResidentSigned:
        public_key = bytes(fixtures.get_signing_key(resident_id).verify_key)
        grant = entries.Grant(
            str(next(self._request_numbers)),
            self.genesis_entry.hash.hex(),
            self.promises.model.get_version(public_key),
            entries.Rule((fixtures.PURPOSE,), epsilon),
        )
        return _sign_request(
            resident_id, grant, convert_epsilon_to_rho_units(epsilon, DEFAULT_DELTA)
        )

    def submit_command(
        self, operator: OperatorProcess, command: Command, is_first_attempt: bool = True
    ) -> list[Outcome]:
        """Return a list that receives the outcome, which is checked against P3."""
        outcomes: list[Outcome] = []

        def check_outcome(outcome: Outcome) -> None:
            require(not outcomes, "a command was answered twice")
            outcomes.append(outcome)
            operator.check_replica()
            if isinstance(command, entries.ResidentSigned):
                self.promises.counts[f"requests_{outcome.error or 'committed'}"] += 1
                if outcome.error is None:
                    committed = self.log.entries[outcome.index - 1 : outcome.index]
                    payloads = [entry.payload for entry in committed]
                    require(payloads == [entries.encode_entry(command)], "P3: false confirmation")
                elif outcome.error is ErrorCode.REFUSED and is_first_attempt:
                    self.promises.record_refusal(command.message)

        def check_deadline(interruption_count: int) -> None:
            if operator.interruption_count == interruption_count:
                require(outcomes, f"P3: no answer within {REVOCATION_TIMEOUT_MS} ms")

        if operator.is_active:
            count = operator.interruption_count
            self.scheduler.schedule(REVOCATION_TIMEOUT_MS, check_deadline, count)
            operator.handle_event(operator.core.submit, command, check_outcome, operator.now_ms)
        return outcomes

    def commit_command(self, command: Command) -> int:
        """Submit command, as a client that retries does, and return its index."""

        def try_command() -> int:
            leader = self.wait_for_leader()
            outcomes = self.submit_command(leader, command, is_first_attempt=False)
            self.wait_until(lambda: outcomes or not leader.is_running, "outcome")
            outcome = outcomes[0] if outcomes else Outcome(0, ErrorCode.UNCONFIRMED)
            is_retryable = outcome.error in (None, ErrorCode.REFUSED, ErrorCode.UNCONFIRMED)
            require(is_retryable, f"progress: {outcome.message}")
            return outcome.index

        return self.wait_until(try_command, f"commit of {type(command).__name__}")

    def read_steps(self, operator: OperatorProcess) -> list[bool]:
        """Read every job's steps and check P5. The returned list receives whether it succeeded."""
        results: list[bool] = []
        minimum_index = self.log.commit_index

        def check_read(is_confirmed: bool) -> None:
            results.append(is_confirmed)
            if is_confirmed:
                operator.check_replica()
                self.promises.counts["confirmed_reads"] += 1
                state = operator.http.replica.state
                require(state.applied_index >= minimum_index, f"P5: stale read at {operator.name}")
                require(state.applied_index <= self.log.commit_index, "P5: uncommitted read")
                for job_id in state.jobs.summaries:
                    steps = state.jobs.get_job(job_id).steps
                    committed_steps = self.get_job(job_id).steps[: len(steps)]
                    require(steps == committed_steps, "P5: a read returned another step")

        operator.handle_event(lambda: operator.http.rounds.add_read(check_read))
        return results

    def _attach_checker(self) -> None:
        self.promises = promises = PromiseChecker(lambda: self.scheduler.now_ms)
        promises.check_entry(self.genesis_entry)
        self.log.handle_commit = promises.check_entry


def _sign_request(
    resident_id: str, request: entries.Revocation | entries.Grant, allowance_rho_units: int
) -> entries.ResidentSigned:
    key, message = fixtures.get_signing_key(resident_id), msgspec.json.encode(request)
    signature = key.sign(message).signature
    return entries.ResidentSigned(bytes(key.verify_key), message, signature, allowance_rho_units)
