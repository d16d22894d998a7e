# Clients and `status` each ignored one source of addresses

Found by an independent model tester.

**How it showed.** After all operators moved, renewed credentials did not help. After all founders were replaced,
`status --config` found no operator.

**Cause.** A stored address hid an issued one of the same name, and `status` read only the credentials.

**Fix.** Both use the learned addresses first and the issued ones next. An issued address that now belongs to another
operator is skipped by requests, and `status` checks the name in each report.

**Test.** `test_stored_address_does_not_hide_a_renewed_one` and `test_status_uses_both_learned_and_issued_addresses`.
