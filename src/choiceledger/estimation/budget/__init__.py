"""Forecasts and divides a fit's budget."""
