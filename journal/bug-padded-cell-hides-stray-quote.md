# A padded cell hid a stray quotation mark

Found by an independent model tester, who was trying to break a fix.

**How it showed.** With right-aligned numbers, an import stored 11 of 20 rows and said nothing.

**Cause.** The exemption for notes with commas ignored every comma before a space, so the swallowed rows seemed too
short.

**Fix.** A line is prose only if a space follows all of its commas. Once a whole row is inside the value, every comma
of its first and last line counts.

**Test.** `test_stray_quote_in_a_row_with_a_right_aligned_number_is_refused`.
