"""The commands that generate populations and run local clusters."""
