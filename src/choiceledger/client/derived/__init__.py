"""Quantities that the client derives from a fit's result, at no charge."""
