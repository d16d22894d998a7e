"""The task `search`: fits and ranks many specifications in one job."""
