"""The private estimator: resident statistics, optimization, inference and diagnostics."""
