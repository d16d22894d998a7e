"""Private travel mode choice estimation over a replicated consent ledger."""

import importlib
from typing import TYPE_CHECKING, Any

from choiceledger.errors import ChoiceLedgerError

if TYPE_CHECKING:
    from choiceledger.client.analysis import predict_on
    from choiceledger.client.client import Client
    from choiceledger.client.given_models import create_given_model
    from choiceledger.client.results import FitResult

__all__ = ["ChoiceLedgerError", "Client", "FitResult", "create_given_model", "predict_on"]

# Imported on first use, because every command and process imports this package.
_LAZY_MODULES = {
    "Client": "choiceledger.client.client",
    "FitResult": "choiceledger.client.results",
    "create_given_model": "choiceledger.client.given_models",
    "predict_on": "choiceledger.client.analysis",
}


def __getattr__(name: str) -> Any:
    if name not in _LAZY_MODULES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(importlib.import_module(_LAZY_MODULES[name]), name)
