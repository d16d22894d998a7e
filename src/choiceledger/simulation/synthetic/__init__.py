"""Synthetic populations and their generating models."""
