"""Every tuning constant of the estimator. journal/estimator.md has the ablation of each one."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Tuning:
    """Shares are fractions of the job's rho, unless a comment names another whole."""

    # The chance of detecting residents in an empty layer, or a peak in an empty histogram.
    significance_level: float = 1e-4
    # The first knots, over the typical norms of the residents' scores and Hessians.
    score_knot: float = 0.85
    hessian_knot: float = 1.4
    # Of a query's main block, for each scalar or histogram that accompanies it.
    scalar_fraction: float = 0.06

    # The most for each of the two scale queries.
    scale_fraction: float = 0.01
    # A starting standard deviation or lognormal coefficient moves a typical utility by this much.
    start_utility: float = 0.5
    # With fewer trips a resident, a lognormal's sigma starts higher in inverse proportion.
    skewed_trip_count: float = 10.0
    # With more, the starts fall by this power of the trips: long diaries punish too large a one.
    long_diary_power: float = 0.2

    # The usual cost of a minor query, and the most for one.
    min_round_fraction: float = 0.005
    max_round_fraction: float = 0.02
    # The most for a search, and for the score or the Hessian of a move (journal/newton-search.md).
    max_search_fraction: float = 0.25
    max_move_fraction: float = 0.015
    # The cost of a Hessian after a short move, over that of one that only steers.
    last_hessian_ratio: float = 32.0
    # After a move this short, a Hessian may cost that share, to replace the estimation's.
    last_move_distance: float = 0.07
    max_last_hessian_fraction: float = 0.08
    # The least curvature of a new axis and of a move, over the Hessian's noise.
    basis_floor: float = 0.5
    step_floor: float = 0.7
    # The first knot of the search's Hessians, over the estimation's.
    search_knot_ratio: float = 0.7
    # The prior of a move, as in `shrink_gradient`, and its most in a logarithmic coordinate.
    search_unit_count: float = 0.5
    min_signal_ratio: float = 3.0
    max_log_change: float = 1.0
    # That prior's mean toward zero, in its standard deviations, per unit of a coefficient.
    prior_reversion: float = 0.8
    # The root mean square eigenvalue of the noise in the first layer of the whitened Hessian.
    search_hessian_error: float = 0.2
    # The most that the most extreme detected resident may lose by a step, per trip, to first order.
    trust_radius: float = 10.0
    # An attribute's axis is whitened as if its holders numbered this many times the noise.
    min_holder_ratio: float = 15.0
    # Above this noise in a share of the residents, a small variance's axis is whitened as if it had
    # at least that curvature, which is nearly a long diary's.
    min_variance_noise: float = 0.004
    variance_floor: float = 0.4
    # Up to this many parameters a Hessian has at most 3 iterations, so a fit need not avoid one.
    small_model_size: int = 16
    # The search ends below this condition number (before noise) and root mean square whitened step.
    # The second applies to a larger model, whose extreme eigenvalues are farther apart.
    max_condition_number: float = 2.0
    large_condition_number: float = 2.6
    search_tolerance: float = 0.1
    # That step's limit if the Hessian and the gradient are precise.
    regular_distance: float = 0.04
    # After a longer move, a Hessian's standard deviations are decoupled (journal/fewer-queries.md).
    far_distance: float = 0.15
    # A search's score or Hessian may always cost what raises the estimate's variance by this much.
    search_variance_fraction: float = 0.001

    # The noise of the gradient after a move, over that move's length.
    move_noise_ratio: float = 0.05
    # Of all the iterations that are requested beyond what the fit needs.
    spare_fraction: float = 0.05
    # The chance that noise passes for a move's loss.
    drift_level: float = 0.01
    # The most for the gain of a move, and the temperature over that gain's standard deviation.
    move_test_fraction: float = 0.0005
    temperature_ratio: float = 2.0

    # Estimation rounds. The Hessian's shares are of a round's cost, and double if it is unresolved.
    estimation_round_count: int = 8
    min_hessian_fraction: float = 0.06
    max_hessian_fraction: float = 0.3
    # Of a round's cost, for the scores' norms, which locate the cap (journal/clipped-mean.md).
    norm_fraction: float = 0.1
    # Of the Hessian's cost; or of the round's, if tails are heavy and sampling error dominates.
    outer_product_fraction: float = 0.2
    # The most by which a score's variance may exceed its curvature in the search's Hessian.
    max_information_ratio: float = 1.25
    # The power of the Hessian by which each round whitens the basis.
    whitening_power: float = 0.5
    # This many last rounds keep their basis, so that their Hessians can be pooled without loss.
    fixed_basis_round_count: int = 3
    # A round's step is shortened by a quarter if it is this many times its noise.
    noise_step_ratio: float = 4.0
    # The least cost of a weighted fit's log-likelihood.
    weighted_final_fraction: float = 0.04
    # A typical third derivative of the whitened log-likelihood, if the scores have no tail.
    third_derivative: float = 0.5
    # The change in the logarithm of the Hessian along a parameter, per unit that it moves.
    curvature_slope: float = 2.0
    # The score for a log variance of one of the residents who inform it most.
    extreme_variance_score: float = 2.5

    # The share of the residents whom the estimate caps, over the estimand's. Too low a cap gives a
    # bias, and too high a one only noise, which the interval includes (journal/clipped-mean.md).
    capped_share_ratio: float = 0.5
    # A layer with less signal than this multiple of its noise is marginal.
    marginal_signal_ratio: float = 4.0

    # The convergence test: the Hessian's relative error, and a parameter's standard error given
    # the others, in its units.
    max_hessian_error: float = 0.4
    max_conditional_error: float = 1.0
    # A parameter with a higher correlation with an undetermined one is undetermined too.
    max_undetermined_correlation: float = 0.4
    # A parameter that moves by more units during the estimation is tested for separation.
    max_drift: float = 0.25

    # The information test: the noise that it aims for, the most that it costs, and the least ratio
    # of the scores' outer product to the Hessian at which an estimate is usable.
    information_error: float = 0.01
    max_information_fraction: float = 0.04
    min_information_ratio: float = 0.5


TUNING = Tuning()
