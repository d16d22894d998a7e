# An import could skip most of one mode's trips

**Found by** the project's developers, who had chosen the limit of 10% without measuring it.

**How it showed.** A file in which half of the bus trips lacked a time imported, since those were 5% of all trips.

**Cause.** In a logit, skipping trips by their attributes biases nothing. Skipping a share s of the trips that choose one mode shifts its constant by
log(1 - s), which is -0.69 here. A limit on the whole file does not bound s for a mode with a share below 10%.

**Fix.** An import also stops if over a fifth of the trips that choose one mode are incomplete, beyond three binomial standard deviations. The shift is
then at most about 0.22 for a common mode, 0.39 for one with 100 trips in the file, and more for one with so few that ten are a large share.

**Failed attempt.** A tenth for each mode refused a phone file with one missing departure in each resident's 16 trips, all by car, which the
documented limit accepts. A fifth is what that limit allows for one of two equal modes.

**Cost.** Such a file needs its values, or `optional`. Trips outside the zones or without a path are counted but not limited, since they are outside the model.

**Test.** `test_incomplete_trips_that_are_mostly_of_one_mode_are_refused`.
