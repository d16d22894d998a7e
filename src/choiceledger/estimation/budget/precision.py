"""How precise a fit aims to be, which follows from its budget."""

from dataclasses import dataclass

from choiceledger.estimation.tuning import TUNING
from choiceledger.privacy.units import RHO_UNIT

# A budget this large (epsilon 72) protects nobody, so it is a request for the non-private result.
_NON_PRIVATE_RHO_UNITS = 30 / RHO_UNIT


@dataclass(frozen=True)
class Precision:
    """Shares are of the job's rho.

    Attributes:
        min_round_fraction: the cost of the score in the first search round.
        noise_ratio: budget that would only bring the noise below this many sampling standard
            errors is left unspent.
        hessian_error: the relative error below which the Hessian is not measured again.
        extra_layer_count: how many more matrix layers the estimation can detect than the search.
        draw_count: 16 can leave a Hessian 5% off at worst (journal/likelihood-method.md).
        final_fraction: the cost of the log-likelihood.
    """

    min_round_fraction: float
    noise_ratio: float
    hessian_error: float
    extra_layer_count: int
    draw_count: int
    final_fraction: float


def choose_precision(rho_units: int) -> Precision:
    if rho_units < _NON_PRIVATE_RHO_UNITS:
        return Precision(
            min_round_fraction=TUNING.min_round_fraction,
            noise_ratio=0.1,
            hessian_error=0.12,
            extra_layer_count=1,
            draw_count=16,
            final_fraction=0.01,
        )
    return Precision(
        min_round_fraction=TUNING.min_round_fraction**2,
        noise_ratio=1e-9,
        hessian_error=0.0,
        extra_layer_count=3,
        draw_count=128,
        final_fraction=1 / 6,
    )
