"""How format 4 differs from format 5. Replay depends on every line.

Its sums had no checksums, a node's revocation retired its residents, nodes took residents over
without a declaration, jobs read the current diaries, and institutions played no part in the queue.
"""

import itertools
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from choiceledger.ledger import entries
from choiceledger.ledger.jobs.check_words import CheckWords
from choiceledger.ledger.jobs.populations import Exclusions
from choiceledger.ledger.jobs.query_table import QueryTable
from choiceledger.ledger.jobs.queue import MAX_LATER_QUERY_COUNT, JobQueue
from choiceledger.ledger.jobs.records import Job
from choiceledger.ledger.node_statements import NodeStatements
from choiceledger.ledger.nodes import Node, NodeRules
from choiceledger.ledger.outcomes import ErrorCode, RejectedError, require
from choiceledger.ledger.residents import moves
from choiceledger.ledger.residents.funding import Funding
from choiceledger.ledger.rules import Rules

if TYPE_CHECKING:
    from choiceledger.ledger.state import LedgerState


class Format4CheckWords(CheckWords):
    """A vector ended with its resident count and its cohort's checksum, both masked."""

    sealed_count = masked_count = 2
    error_code = ErrorCode.INVALID

    def validate_seal(
        self, entry: entries.CohortSealed, cohort_checksum: int, session_indices: NDArray[np.int64]
    ) -> None:
        pass

    def _match_cohort(self, sums: bytes, cohort_size: int, cohort_checksum: int) -> bool:
        return sums.endswith(np.array([cohort_size, cohort_checksum], "<u8").tobytes())


class Format4NodeRules(NodeRules):
    def is_retired(self, node: Node) -> bool:
        return node.is_revoked


class Format4Statements(NodeStatements):
    unsupported_types: tuple[type, ...] = (
        entries.MoveDeclared,
        entries.ResidentsRetired,
        entries.MoveAccepted,
        entries.DiaryVersionLost,
    )

    def _list_undeclared_rows(self, node: Node, statement: entries.ResidentsMoved) -> list[int]:
        source = moves.require_source(self._registry, node, statement)
        roster = self._consent.get_roster(node.index)
        locations = moves.locate_residents(
            self._consent, self._registry, node, statement.public_keys
        )
        rows = [
            row
            for row, each in locations.items()
            if each.node_index == source.index
            and not each.is_erased
            and each.resident_id not in roster
        ]
        # A seal must find its residents on the nodes that they had when its query opened.
        indices = np.array(rows, np.intp)
        queries = (
            query for job in self._state.jobs.active.values() for query in job.unsealed_queries
        )
        require(
            not any(each.eligible[indices[indices < len(each.eligible)]].any() for each in queries),
            ErrorCode.REFUSED,
            "a query from before the revocation of these residents' earlier node is still open",
        )
        return rows

    def _move_residents(self, node: Node, source: Node, rows: list[int]) -> None:
        if rows:
            self._consent.move_residents(rows, source.index, node.index)
            self._registry.moves.append((self._state.applied_index, tuple(rows)))
            self._registry.record_source(node, source)

    def _record_import(self, node: Node, statement: entries.DiariesImported) -> None:
        self._registry.record_import(node, statement, self._state.applied_index)


class Format4Funding(Funding):
    def record_last_members(self, job: Job) -> None:
        pass

    def _count_nonmembers(
        self, job: Job, consenting: NDArray[np.bool_], exclusions: Exclusions
    ) -> Exclusions:
        if not job.is_population_fixed:
            return exclusions
        # Residents whose node has since gained the columns, or returned, are still left out.
        return exclusions._replace(
            missing_column_count=max(exclusions.missing_column_count, job.missing_column_count),
            unexpected_count=max(exclusions.unexpected_count, job.unexpected_count),
        )


class Format4Queue(JobQueue):
    def _compute_initial_cost(self, entry: entries.JobSubmitted) -> int:
        return entry.rho_units

    def _waits_for_reservations(self, job: Job) -> bool:
        return job.submission.waits_for_reservations or job.has_started

    def _count_spare_queries(self, job: Job) -> int:
        later_count = sum(len(each.queries[1:]) for each in self._jobs.list_competitors(job))
        return MAX_LATER_QUERY_COUNT - later_count

    def _require_limits(self, entry: entries.JobSubmitted) -> None:
        self._require_researcher_limits(entry)

    def _list_turn_fields(self) -> list[str]:
        return ["researcher"]


class Format4QueryTable(QueryTable):
    def _record_deficit(self, job: Job) -> None:
        pass

    def _record_population(self, job: Job, eligible: NDArray[np.bool_], index: int) -> None:
        """Imports and moves count as changes."""
        population, eligible_count = job.population, int(np.count_nonzero(eligible))
        if job.is_population_fixed:
            registry, opened_index = self._registry, population.opened_index
            has_changed = np.zeros(len(eligible), np.bool_)
            if (changed_nodes := registry.find_changed_nodes(opened_index)) is not None:
                has_changed = changed_nodes.take(self._consent["node_index"])
            recent = itertools.takewhile(lambda x: x[0] > opened_index, reversed(registry.moves))
            has_changed[[row for _, rows in recent for row in rows]] = True
            population.changed_count += population.eligible_count - eligible_count
            population.changed_count += int(np.count_nonzero(eligible & has_changed))
        population.eligible_count, population.opened_index = eligible_count, index


class Format4Rules(Rules):
    """command_types can be appended until the upgrade, since the format's release decodes them."""

    nodes: NodeRules = Format4NodeRules()
    check_words = Format4CheckWords()
    funding_type = Format4Funding
    queue_type = Format4Queue
    query_table_type = Format4QueryTable
    statements_type = Format4Statements
    has_extended_digest = False
    command_types: tuple[type, ...] = (
        entries.ResidentSigned,
        entries.JobCancelled,
        entries.JobCancelledByAdministrator,
        entries.CredentialRevoked,
        entries.OperatorKeyPublished,
        entries.OutageLimitsSet,
    )

    def permits_command(self, command: object) -> bool:
        return isinstance(command, self.command_types)

    def require_format_5(self, action: str) -> None:
        message = f"a ledger of a format version below 5 cannot {action}; finish the upgrade"
        raise RejectedError(ErrorCode.UPGRADE_REQUIRED, message)

    def convert_state(self, state: "LedgerState", format_version: int) -> None:
        if format_version >= 5:
            for node in filter(self.nodes.is_retired, state.registry.nodes):
                rows = state.consent.get_roster(node.index).rows
                state.registry.retired_rows.update(rows.tolist())
            state.registry.location_revision += 1
