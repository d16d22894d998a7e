# Late copies of a write took effect

Found by independent model testers, in four forms. Each needed one operator to be paused for a second or two.

**Symptoms.** A submission that the client reported as rejected started later and spent allowance. One `job continue` removed the
nodes of a later outage. A copy of `job limits`, and one of `consortium limits`, undid a later confirmed change.

**Cause.** The client sends a copy of a slow request to the next operator. The first copy was judged again when its operator resumed,
against the later state. Nothing recorded the request's outcome, and the "replaces" fields were values or were filled in by the operator.

**Fix.** Every submission and change of settings has a request identifier, and the state machine records the first outcome of
each. A client that gets a rejection while another copy is unanswered commits a withdrawal before it reports the rejection, and
reports `unconfirmed` if it cannot. Changes of limits and `job continue` also name the log index of the read that they answer,
which covers a user who repeats an unconfirmed command. Cancellations, revocations, grants, membership changes and vouches are not withdrawn:
there, a rejection that could change is `unconfirmed` while a copy is unanswered.

**Rejected.** Reporting `unconfirmed` alone is honest, but the job still runs. Recording every rejection lets anyone fill the log.
Cancellations and revocations of credentials first had identifiers too, omitted during an upgrade. A real upgrade showed that msgspec
encodes every field of an array, even with `omit_defaults`, so an old operator would have stopped on them.

**Cost.** One read before a change of outage rules. Up to 0.4 s and a small entry for a rejection that was slow. Operators keep the
last 10,000 outcomes of each caller. Clients of earlier releases send no identifier, and keep the fault until they are upgraded.

**Tests.** `tests/cluster/test_delayed_requests.py`, `tests/ledger/test_requests.py`,
`test_write_is_not_rejected_while_a_copy_can_take_effect`.
