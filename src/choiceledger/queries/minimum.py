"""The minimum of 500 residents, and the test of a job that does not select residents."""

MINIMUM_RESIDENT_COUNT = 500
# Counts are integers, so without noise the threshold lies between 499 and 500.
EXACT_THRESHOLD = MINIMUM_RESIDENT_COUNT - 0.5
# In standard deviations of a count's noise: the margin above the minimum that saves a second count,
# and the margin below it that stops a job (1 of 4,300 with exactly 500 residents).
SUFFICIENT_MARGIN, SHORTFALL_MARGIN = 1.5, 3.5
SHORTFALL_REASON = (
    f"their noised count is clearly below the minimum of {MINIMUM_RESIDENT_COUNT}; the other "
    "diaries are empty, or have no trip with a choice that the model can use"
)
