"""The model families, and the one compiled evaluator that serves them.

`nested`, `nonlinear` and `correlated` each state a family's formula once, for any kind of value.
Predictions apply them to arrays. `programs` applies them to the symbolic values of `graph`, which
records and differentiates them, and `assembly` turns them into instructions for `interpreter`.
`likelihood` integrates over random coefficients, through `proposals`, `draws` and `probes`.
"""

import numpy as np

from choiceledger.model.boundary import ResidentLikelihood
from choiceledger.model.diaries import Diaries
from choiceledger.model.structure import Model


def uses_tuned_kernel(model: Model) -> bool:
    """The tuned kernel evaluates standard models, and gives all trips of a diary one weight."""
    return model.is_standard and not model.has_trip_weights


def create_likelihood(
    model: Model, diaries: Diaries, generator: np.random.Generator
) -> ResidentLikelihood:
    """Return the tuned kernel's evaluator where it applies, and the generic one otherwise."""
    # Only processes that hold diaries load Numba.
    from choiceledger.model.families.likelihood import GenericLikelihood
    from choiceledger.model.likelihood import LikelihoodEvaluator

    if uses_tuned_kernel(model):
        return LikelihoodEvaluator(model, diaries, generator)
    return GenericLikelihood(model, diaries, generator)
