"""The test that every coefficient's interval covers."""

import numpy as np
from scipy import stats

MIN_FIT_COUNT = 30
NULL_COVERAGE = 0.93


def summarize_coverage(counts):
    """counts maps a label to (covering fits, converged fits). Tests use Holm's correction at 5%."""
    counts = {label: pair for label, pair in counts.items() if pair[1] >= MIN_FIT_COUNT}
    if not counts:
        return f"no case has {MIN_FIT_COUNT} converged fits"
    tests = sorted((stats.binom.cdf(*pair, NULL_COVERAGE), label) for label, pair in counts.items())
    is_rejected = [p < 0.05 / (len(tests) - rank) for rank, (p, _) in enumerate(tests)]
    rejected = [label for _, label in tests[: [*is_rejected, False].index(False)]]
    mean, worst = np.mean([covered / total for covered, total in counts.values()]), tests[0][1]
    return (
        f"{len(tests)} coefficients cover {mean:.1%}; worst {worst}, "
        f"{counts[worst][0]} of {counts[worst][1]}; rejected: {', '.join(rejected) or 'none'}"
    )
