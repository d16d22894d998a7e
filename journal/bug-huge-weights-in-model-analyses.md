# Calibration, screening and comparison ignored a few huge weights

Found by an independent model tester. With 30 of 60,000 trips at 200 times the usual weight, 20 of
20 intervals of a calibration missed.

**Cause.** Only tables and forecasts allowed for the maximum weight.

**Fix.** A calibration adds the outliers' margins to its noise. The clip bounds of a comparison and
of a score reach the maximum weight.

**Cost.** The noise of these jobs now grows with the maximum weight, as that of tables does.

**Test.** The tests `test_*_allows_for_a_few_huge_weights`.
