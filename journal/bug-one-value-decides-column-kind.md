# One cell decided how a column was stored for everyone

Found by an independent model tester.

**Symptom.** After the dictionary gave a column a text label, one resident's earlier cell moved a count by 60 noise
deviations. A second tester showed the same for `[units]` and `[missing]`.

**Cause.** A column stayed numeric if any stored cell was present.

**Fix.** The dictionary and the mapping alone decide whether cells are read as text. Stored numbers become labels when
the dictionary requires it, and any other disagreement stops the import.

**Test.** `test_new_text_label_makes_a_column_text_whatever_the_store_holds` in
`tests/node/test_resident_independence.py`, and the seeded property above it.
