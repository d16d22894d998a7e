# A small cohort's count of trips was far too low, with a narrow interval

Found by an independent model tester. With 2,100 residents at epsilon 1, 14 of 1,994 counts were
over 5 standard errors off, and the worst 11.

**Cause.** A negative measurement of the excess fell back to the interval for no excess, without its
noise. The only segment's share of the trips was also estimated, though it is 1.

**Fix.** A negative excess counts as 0 and keeps its noise, and that share is exact.

**Cost.** The median interval is 1.35 times wider there, and unchanged at 20,000 residents. Of 2,000
counts, 95.7% were covered, and the worst error was 3.3 standard errors.

**Test.** `test_negative_measurement_of_the_excess_keeps_its_noise`.
