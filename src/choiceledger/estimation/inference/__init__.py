"""The estimate, its covariance and its diagnostics, as functions of the measurements."""
