# Operators that were restored at other addresses never reached one another

**Found.** An independent model tester, with a backup from before two of three operators moved. The vouch was refused, and so was every revocation.

**Cause.** Operators and relays dialled only the address in the log, and only a running ledger could change that.

**Fix.** They alternate between that address and the one in their own credentials. TLS checks the peer's name at either.
A client keeps the addresses that it knew before a vouch as fallbacks, because the restored ledger replaces them with older ones.

**Cost.** While the two differ, a lost link takes up to one more failed attempt to return. Until the ledger lists the new addresses, `status` can show an operator as `not_serving`.

**Test.** `test_backup_restores_operators_at_other_addresses` and `test_restored_ledger_does_not_erase_the_address_of_a_moved_operator`.
