"""Selects the likelihood of a model's family."""

import numpy as np

from choiceledger.model.boundary import ResidentLikelihood
from choiceledger.model.diaries import Diaries
from choiceledger.model.structure import Model


def create_likelihood(
    model: Model, diaries: Diaries, generator: np.random.Generator
) -> ResidentLikelihood:
    """Numba is imported by the call, so that processes without diaries never load it."""
    from choiceledger.model.likelihood import LikelihoodEvaluator

    return LikelihoodEvaluator(model, diaries, generator)
