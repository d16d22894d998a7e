# Rounded times since 1970 were imported silently

**Found by** a model tester who saved files as spreadsheets do.

**Symptom.** A spreadsheet saves the milliseconds 1772466000000 (08:40 in Denver) as `1.77247E+12`, which is 09:46. The import took the off-peak skims for a peak trip. The error can reach 83 minutes.

**Cause.** Identifiers in that form were refused, but times went through the ordinary parser of numbers. Two siblings had the same cause: a phone file's departure in seconds, which needs no `[times]`,
and a float32 column in Parquet, whose steps are 128 s there.

**Fix.** A time since 1970 is refused if it has an exponent with a plus sign and its last digit is worth more than a second, or if its floating-point type cannot hold every integer near it.
Java writes exact values without the plus sign, as `1.7724636E12`, and those still import. R writes an exact multiple of 1,000 s as `1.772464e+12`, which cannot be told from a rounded one and is refused too.
Once a spreadsheet has written the rounded value with all its zeros, nothing can notice it.

**Test.** `test_rounded_departure_selects_no_period`, and two cases of `test_ambiguous_or_invalid_form_is_refused`.
