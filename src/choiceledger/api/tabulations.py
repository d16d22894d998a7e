"""The request and the answer of a tabulation's dry run."""

from choiceledger.api.jobs import Budget, Plan
from choiceledger.api.tasks import TabulationRequest
from choiceledger.queries.results import NoiseForecast


class TabulationPlanRequest(Budget, frozen=True, kw_only=True):
    task: TabulationRequest


class TabulationPlan(Plan, frozen=True):
    """tables is empty unless can_run is true."""

    tables: tuple[NoiseForecast, ...] = ()
