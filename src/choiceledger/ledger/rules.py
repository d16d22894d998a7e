"""The classes that implement the current ledger format's transitions.

A released format must replay exactly. So before a rule changes, isolate it in a method, and
override that in `legacy/` with the released behaviour. An upgrade ends all jobs, so the active ones
are always of the ledger's present format. See journal/legacy-formats.md.
"""

from typing import TYPE_CHECKING

from choiceledger.ledger import entries
from choiceledger.ledger.jobs.check_words import CheckWords
from choiceledger.ledger.jobs.query_table import QueryTable
from choiceledger.ledger.jobs.queue import JobQueue
from choiceledger.ledger.jobs.rate_limit import RateLimit
from choiceledger.ledger.node_statements import NodeStatements
from choiceledger.ledger.nodes import NodeRules
from choiceledger.ledger.residents.funding import Funding

if TYPE_CHECKING:
    from choiceledger.ledger.state import LedgerState


class Rules:
    """Each earlier format has a subclass.

    Attributes:
        has_decision_digest: the state has a digest of its decisions, which operators compare.
        has_extended_digest: an export's state digest covers moves, links, quotas and suspensions.
        records_rollbacks: the leader records a node's proof that a forced recovery lost entries.
    """

    nodes = NodeRules()
    check_words = CheckWords()
    funding_type = Funding
    rate_limit_type = RateLimit
    queue_type = JobQueue
    query_table_type = QueryTable
    statements_type = NodeStatements
    has_decision_digest = True
    has_extended_digest = True
    records_rollbacks = True

    def get_change_index(self, index: int) -> int:
        """Return what the state records as the index of a change of limits, or of a pause."""
        return index

    def permits_command(self, command: object) -> bool:
        """Return whether an operator may append a client's command."""
        return True

    def require_format_5(self, action: str) -> None:
        """Raise RejectedError if the format lacks what action needs."""

    def is_unchecked_proposal(self, state: "LedgerState", entry: entries.Entry | None) -> bool:
        """Return whether a correct leader may have appended entry, although it is invalid."""
        return False

    def convert_state(self, state: "LedgerState", format_version: int) -> None:
        """Adapt state, which has no active job, to the later format_version."""
