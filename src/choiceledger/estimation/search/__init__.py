"""Finds the scales of the parameters, and anneals to the neighbourhood of the optimum."""
