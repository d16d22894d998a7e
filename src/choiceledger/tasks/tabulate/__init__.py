"""The task `tabulate`."""
