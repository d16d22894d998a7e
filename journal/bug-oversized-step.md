# One accepted table stopped the ledger

Found by an independent model tester.

**Symptom.** A `tabulate` job repeated a label of 3,992 characters in 2,100 rows. Its last step had 17 MB, above the frame limit of
16 MiB. Each leader appended it, could not send it and lost its term. With one operator down, or after a restart, nothing committed again.

**Cause.** Nothing bounded an entry, and nothing bounded the text of a result.

**Fix.** A submission is refused if one segment's columns and labels exceed 1,000 bytes, or an alternative's name 200. As a second
defence, `LocalLedger.propose` appends nothing above 14 MiB, and the job fails instead. A log of an earlier release may already hold
such an entry, so links between two operators, and exports, accept records of up to 1 GiB.

**Cost.** An operator can make a peer buffer 1 GiB. Operators are trusted to follow the protocol.

**Tests.** `tests/tasks/test_size_limits.py`, `test_unacceptable_entry_fails_its_job_and_is_never_appended`,
`test_operators_exchange_an_oversized_entry_of_an_earlier_release`.
