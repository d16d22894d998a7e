"""An operator's HTTP process: the production read rounds and read replica, without sockets."""

import functools
from typing import TYPE_CHECKING

from choiceledger.ledger.jobs.archive import JobArchive
from choiceledger.operator.http.messages import LedgerPosition
from choiceledger.operator.http.read_replica import ReadReplica
from choiceledger.operator.http.read_rounds import ReadCallback, ReadRounds

if TYPE_CHECKING:
    from tests.deterministic.operator_process import OperatorProcess


class _SharedArchive:
    """Reads the operator's archive and never writes it."""

    def __init__(self, archive: JobArchive) -> None:
        self.read_job = archive.read_job

    def add_job(self, *_: object) -> None:
        pass


class SimulatedHttpProcess:
    """It ends with its operator."""

    def __init__(self, operator: "OperatorProcess") -> None:
        self._operator = operator
        self.rounds = ReadRounds(self._confirm_read, operator.schedule_timer)

    @functools.cached_property
    def replica(self) -> ReadReplica:
        operator = self._operator
        archive = _SharedArchive(operator.archive)
        return ReadReplica(operator.storage, archive, operator.read_snapshot)

    def _confirm_read(self, callback: ReadCallback) -> None:
        operator = self._operator

        def handle_reply(is_confirmed: bool) -> None:
            state = operator.core.ledger.state
            self.replica.position = LedgerPosition(
                state.applied_index, state.applied_hash, operator.snapshot_index
            )
            while self.replica.is_behind:
                self.replica.apply_batch()
            callback(is_confirmed)

        operator.handle_event(operator.core.confirm_read, handle_reply, operator.now_ms)
