"""The replicated step rule, proposers and standard errors."""
