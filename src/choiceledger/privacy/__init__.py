"""Clipping, noise, privacy accounting and masks."""
