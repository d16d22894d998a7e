"""The outcomes of researchers' and administrators' requests, so that each is decided only once.

A client sends copies of a slow request to several operators, and an operator may forward one twice.
The first copy in the log decides, unless a withdrawal precedes it. Later copies change nothing.
"""

from dataclasses import dataclass, field

from choiceledger.ledger import entries
from choiceledger.ledger.outcomes import ErrorCode, Outcome

# Per caller. A copy would have to be delayed for this many of the caller's later requests.
_MAX_OUTCOME_COUNT = 10_000
_MAX_MESSAGE_LENGTH = 500

_ResearcherEntry = entries.JobSubmitted | entries.OutageLimitsSet | entries.JobShared
_AdministratorEntry = (
    entries.DictionaryPublished
    | entries.ConsentFormPublished
    | entries.JobLimitsSet
    | entries.MoveDeclared
    | entries.ResidentsRetired
    | entries.NodeSuspensionSet
    | entries.QuotaSet
)
RequestEntry = _ResearcherEntry | _AdministratorEntry


@dataclass(eq=False, repr=False)
class RequestTable:
    """outcomes is by caller, and then by request_id in the order of the log."""

    outcomes: dict[str, dict[str, Outcome]] = field(default_factory=dict)

    def find_outcome(self, caller: str, request_id: str) -> Outcome | None:
        return self.outcomes.get(caller, {}).get(request_id)

    def record_outcome(self, caller: str, request_id: str, outcome: Outcome) -> None:
        """Keep the first outcome of a request that has an identifier."""
        if request_id:
            outcomes = self.outcomes.setdefault(caller, {})
            message = outcome.message[:_MAX_MESSAGE_LENGTH]
            outcomes.setdefault(request_id, Outcome(outcome.index, outcome.error, message))
            if len(outcomes) > _MAX_OUTCOME_COUNT:
                del outcomes[next(iter(outcomes))]

    def withdraw_request(self, entry: entries.RequestWithdrawn, index: int) -> None:
        outcome = Outcome(index, ErrorCode.STALE, "the request was withdrawn")
        self.record_outcome(entry.caller, entry.request_id, outcome)


def identify_request(entry: entries.Entry | None) -> tuple[str, str]:
    """Return the caller and the request_id, which is empty if entry has none."""
    if isinstance(entry, _ResearcherEntry):
        return entry.researcher, entry.request_id
    if isinstance(entry, _AdministratorEntry):
        return entry.administrator, entry.request_id
    return "", ""
