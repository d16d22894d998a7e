"""Populations, surveys and independent reference likelihoods, which tests also use."""
