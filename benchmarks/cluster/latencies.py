"""The summary that the benchmarks give of a list of durations."""

import numpy as np


def summarize_milliseconds(seconds):
    if not len(seconds):
        return {"count": 0}
    median, p99, maximum = np.percentile(1000 * np.asarray(seconds), [50, 99, 100]).round(1)
    return {"count": len(seconds), "median_ms": median, "p99_ms": p99, "max_ms": maximum}
