# Half of an even number of operators could remove a mask

**Found.** An independent model tester, by reading. Every `operator replace` passes through an even membership. Two of
four operators then held every mask key, and so did each of two alone, although only a majority may. The tests left
exactly half of the operators unchecked.

**Cause.** A session had one key for each largest strict minority, instead of each largest set that is not a majority.
The two differ only for an even number.

**Fix.** Each key has one holder fewer there. Any majority still holds every key. One byte after the sealed keys marks
the new layout, because both have three keys per operator with four operators, and an upgraded operator must still
supply shares for a job of the earlier release. A new leader seals only nodes of the new query version.

**Cost.** With 2, 4 and 6 operators, a session has 2, 6 and 20 keys instead of 1, 4 and 15. Odd numbers are unchanged.

**Test.** `test_majority_holds_whole_mask_and_minority_does_not` and `test_every_majority_and_no_minority_unmasks_a_sum`
now cover half of the operators.
