"""Model specification, design arrays, likelihood kernels and the pooled estimator."""
