"""The non-private maximum likelihood estimate of diaries that one party holds."""

from choiceledger.estimation.pooled.estimator import PooledResult, fit_pooled
from choiceledger.estimation.pooled.objective import ProgressCallback

__all__ = ["PooledResult", "ProgressCallback", "fit_pooled"]
