"""The task `elasticities`."""
