"""The state of jobs and of their queries."""
