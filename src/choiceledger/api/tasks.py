"""The tasks that a job request can name. A new one needs no line here."""

import functools
import operator
from typing import TYPE_CHECKING

from choiceledger.tasks.calibrate.request import CalibrationRequest
from choiceledger.tasks.compare.request import ComparisonRequest
from choiceledger.tasks.elasticities.request import ElasticityRequest
from choiceledger.tasks.fit.request import ExtensionRequest, FitRequest, Proposer
from choiceledger.tasks.predict.request import PredictionRequest
from choiceledger.tasks.requests import TaskRequest, import_task_modules
from choiceledger.tasks.screen.request import ScreeningRequest
from choiceledger.tasks.search.request import SearchRequest
from choiceledger.tasks.tabulate.request import TabulationRequest
from choiceledger.tasks.validate.request import ValidationRequest

__all__ = [
    "AnyTaskRequest",
    "CalibrationRequest",
    "ComparisonRequest",
    "ElasticityRequest",
    "ExtensionRequest",
    "FitRequest",
    "PredictionRequest",
    "Proposer",
    "ScreeningRequest",
    "SearchRequest",
    "TabulationRequest",
    "TaskRequest",
    "ValidationRequest",
]

if TYPE_CHECKING:
    AnyTaskRequest = TaskRequest
else:
    import_task_modules("request")
    AnyTaskRequest = functools.reduce(operator.or_, TaskRequest.__subclasses__())
