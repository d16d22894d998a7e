# Operators that were restored at other addresses never reached one another

**Found.** An independent model tester, with a backup from before two of three operators moved. The vouch was refused, and so was every revocation.

**Cause.** Operators and relays dialled only the address in the log, and only a running ledger could change that.

**Fix.** They alternate between that address and the one in their own credentials. TLS checks the peer's name at either.
A client keeps the addresses that it knew before a vouch as fallbacks, because the restored ledger replaces them with older ones.

**Exchanged addresses.** An independent model tester noted that `operator replace NAME NAME` then refused an address that the backup lists for another operator,
with "is given 2 times". Operators move one at a time, so the ledger must list that address twice in between. A change now checks only the
operator that it adds, and not against the others in the credentials if those list it with its new addresses. A mistyped address is still refused.

**Cost.** While the two differ, a lost link takes up to one more failed attempt to return. Until the ledger lists the new addresses, `status` can show an operator as `not_serving`.

**Test.** `test_backup_restores_operators_at_other_addresses`, `test_only_operators_of_the_credentials_may_exchange_addresses` and `test_restored_ledger_does_not_erase_the_address_of_a_moved_operator`.
