"""How format 3 differs from format 4. Replay depends on every line.

Residents could join a running job, and could not move. The ledger recorded no erasures, a forced
recovery ended sealed queries and held no job, and leaders appended proposals unchecked.
"""

from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from choiceledger.ledger import entries
from choiceledger.ledger.jobs.accounts import Field
from choiceledger.ledger.jobs.query_table import is_well_formed
from choiceledger.ledger.jobs.records import Job
from choiceledger.ledger.legacy import format_4
from choiceledger.ledger.nodes import Node, NodeRules
from choiceledger.ledger.outcomes import ErrorCode, require
from choiceledger.ledger.residents.consent import extend_column

if TYPE_CHECKING:
    from choiceledger.ledger.state import LedgerState


class Format3NodeRules(format_4.Format4NodeRules):
    def fold_name(self, name: str) -> str:
        """Use the interpreter's version of Unicode."""
        return name.casefold()

    def has_columns(self, schema: frozenset[str], required: frozenset[str]) -> bool:
        """The residents of a node without diaries contributed zeros."""
        return not schema or required <= schema


class Format3Statements(format_4.Format4Statements):
    unsupported_types = (
        *format_4.Format4Statements.unsupported_types,
        entries.ResidentsMoved,
        entries.CopiesErased,
        entries.DiariesErased,
    )

    def _record_import(self, node: Node, statement: entries.DiariesImported) -> None:
        require(
            not statement.keeps_diaries,
            ErrorCode.INVALID,
            f"format version {self._state.format_version} has no keeps_diaries",
        )
        self._registry.record_import(node, statement, 0)


class Format3Funding(format_4.Format4Funding):
    def _record_members(self, job: Job, members: NDArray[np.bool_]) -> None:
        pass

    def _flag_joiners(self, job: Job, consenting: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Those who had paid could return."""
        is_charged = job.accounts.table[Field.USED].astype(np.bool_)[job.accounts.codes]
        is_joiner: NDArray[np.bool_] = consenting & extend_column(is_charged, len(consenting))
        return is_joiner


class Format3Queue(format_4.Format4Queue):
    def _waits_for_reservations(self, job: Job) -> bool:
        return job.submission.waits_for_reservations


class Format3QueryTable(format_4.Format4QueryTable):
    def end_queries(self, job: Job, recovery_index: int) -> None:
        job.clear_queries()

    def _is_held(self, job: Job) -> bool:
        return False

    def _has_paid_query(self, job: Job) -> bool:
        return False

    def _record_population(self, job: Job, eligible: NDArray[np.bool_], index: int) -> None:
        pass


class Format3Rules(format_4.Format4Rules):
    nodes: NodeRules = Format3NodeRules()
    funding_type = Format3Funding
    queue_type = Format3Queue
    query_table_type = Format3QueryTable
    statements_type = Format3Statements
    has_decision_digest = False
    records_rollbacks = False

    def get_change_index(self, index: int) -> int:
        return 0

    def is_unchecked_proposal(self, state: "LedgerState", entry: entries.Entry | None) -> bool:
        if isinstance(entry, entries.QueryOpened):
            return not is_well_formed(entry.plan, state.jobs.get_job(entry.job_id))
        return isinstance(entry, entries.NodeSigned)
