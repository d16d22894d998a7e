"""A fit's log-likelihoods and information criteria, as totals with a stated cap.

Noise hides a few very long or heavily weighted diaries, which can hold any part of a total. So each
resident's values are shortened to the cap together, and the result is exact for that total.
"""

import math

import numpy as np

from choiceledger.estimation.session import FitSession
from choiceledger.queries.blocks import Release
from choiceledger.queries.clipped_mean import ClippedMean, estimate_clipped_mean
from choiceledger.queries.intervals import INTERVAL_Z

# The knots reach 128 times the mean diary. Each one above the cap adds noise.
LAYER_COUNT = 8
# The residents beyond the cap, in standard deviations of the noise in their count.
_CAPPED_NOISE_RATIO = 2
# Of the totals. A higher cap would leave them, and rho-squared, mostly noise.
_MAX_RELATIVE_NOISE = 0.1


def compute_fit_statistics(
    releases: dict[str, Release], session: FitSession
) -> dict[str, tuple[float, float]]:
    """Return name -> (value, noise). The sample size in the BIC is the number of residents."""
    cohort_size, parameter_count = session.cohort_size, len(session.incumbent)
    release = releases.get("weighted_log_likelihoods") or releases["log_likelihoods"]
    means = _estimate_capped_mean(release)
    mean_noise, caps = (
        float(means.noise[0]),
        {"log_likelihood_cap": means.cap * session.mean_weight},
    )
    totals, noises = cohort_size * means.values[:2], cohort_size * means.noise[:2]
    if "trip_count" in releases:
        # The weights are scaled to a mean of 1 over the trips of this query's cohort.
        trip_counts = _estimate_capped_mean(releases["trip_count"])
        weighted_count, caps["trip_count_cap"] = max(means.values[2], mean_noise), trip_counts.cap
        factor = trip_counts.values[0] / weighted_count
        factor_noise = math.hypot(trip_counts.noise[0], factor * mean_noise) / weighted_count
        totals, noises = factor * totals, np.hypot(factor * noises, factor_noise * totals)
    (value, null_value), (noise, null_noise) = totals.tolist(), noises.tolist()
    statistics = {
        "log_likelihood": (value, noise),
        "null_log_likelihood": (null_value, null_noise),
        "aic": (2 * parameter_count - 2 * value, 2 * noise),
        "bic": (parameter_count * math.log(cohort_size) - 2 * value, 2 * noise),
    }
    if (null_mean := float(means.values[1])) < -INTERVAL_Z * mean_noise:
        ratio = float(means.values[0]) / null_mean
        statistics["rho_squared"] = 1 - ratio, math.hypot(1, ratio) * mean_noise / -null_mean
    return statistics | {name: (cap, 0.0) for name, cap in caps.items()}


def _estimate_capped_mean(release: Release) -> ClippedMean:
    limit = _MAX_RELATIVE_NOISE * np.linalg.norm(release.sum_layers(2)[0])
    release = release.select_layers(max(int(np.sum(release.noise < limit)), 2))
    capped_share = _CAPPED_NOISE_RATIO * float(release.noise[0] / release.knots[0])
    return estimate_clipped_mean(release, capped_share=capped_share, is_exact=True)
