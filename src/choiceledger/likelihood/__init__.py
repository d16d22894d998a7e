"""Evaluates candidate parameter sets against each resident's diary."""

import numpy as np

from choiceledger.likelihood.interface import ResidentLikelihood
from choiceledger.likelihood.mixture import MixtureLikelihood
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.families.latent_class import find_mixture
from choiceledger.model.structure import Model


def uses_tuned_kernel(model: Model) -> bool:
    """The tuned kernel evaluates standard models, and gives all trips of a diary one weight."""
    return model.is_standard and not model.has_trip_weights


def create_likelihood(
    model: Model, diaries: Diaries, generator: np.random.Generator
) -> ResidentLikelihood:
    """Return the tuned kernel's evaluator where it applies, and the generic one otherwise."""
    # Only processes that hold diaries load Numba.
    from choiceledger.likelihood.generic.evaluator import GenericLikelihood
    from choiceledger.likelihood.kernel_evaluator import LikelihoodEvaluator

    if mixture := find_mixture(model):
        within = create_likelihood(mixture.class_model, diaries, generator)
        return MixtureLikelihood(mixture, within, diaries)
    if uses_tuned_kernel(model):
        return LikelihoodEvaluator(model, diaries, generator)
    return GenericLikelihood(model, diaries, generator)
