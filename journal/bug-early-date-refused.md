# Dates from 1966 to 1973 were refused

Found by an independent model tester, who was trying to break a fix.

**How it showed.** `birth_date != '1971-05-05'` was taken for a date without quotes.

**Cause.** The check compared a parsed date with the limit that is meant for numbers.

**Fix.** A quoted date only has to parse, and a small number is accepted if it is a midnight.

**Test.** `test_date_near_1970_is_accepted` in `tests/dictionary/test_value_semantics.py`.
