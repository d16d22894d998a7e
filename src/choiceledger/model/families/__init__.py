"""The model families. Each states its formula once, for arrays and for the values of `graph`."""
