"""The task `validate`."""
