# A revoked name was served until its revocation was applied again

**Found.** An independent model tester. After a restart, a revoked administrator vouched and read the jobs, and a
revoked operator copied the log and supplied the members' state.

**Cause.** Links and the routes without a read barrier checked only the applied state, which is behind the log during
recovery and replay. A snapshot was taken from any sender of heartbeats.

**Fix.** `operator/revocations.py` scans the log beyond the state for revocations, before the operator listens and at
every flush. Links of operators and relays, and those routes, use its result. A snapshot is copied only from a member,
and only after recovery.

**Cost.** A start without a snapshot reads the log once before it listens.

**Test.** `tests/deterministic/test_restores_and_revocations.py`, and
`test_revoked_administrator_cannot_vouch_before_the_revocation_is_applied`.
