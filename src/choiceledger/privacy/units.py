"""The integer units of privacy loss and of released sums. They are part of the ledger format."""

# The zCDP cost of one rho unit. Integer charges add up identically on every machine.
RHO_UNIT = 1e-10

# The clip norm on the integer grid. A released sum times `clip_norm / QUANTIZED_NORM` is in the
# units of the resident vectors.
QUANTIZED_NORM = 2**24

# An allowance plus one job's budget still fits in an int64.
MAX_JOB_RHO_UNITS = 2**58
MAX_ALLOWANCE_RHO_UNITS = 2**62
