"""The task `screen`."""
