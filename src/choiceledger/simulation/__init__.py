"""Synthetic populations, resident agents and the local cluster launcher."""
