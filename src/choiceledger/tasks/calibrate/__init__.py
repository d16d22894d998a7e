"""The task `calibrate`."""
