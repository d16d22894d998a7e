# The resident's page states a consent only from a current read

Found by independent model testers, in browsers.

**How it showed.** After a withdrawal in one tab and a new consent in another, the first tab still said "Your consent is withdrawn" if it was offline, or for 20 s if its reply had been delayed.

**Cause.** The overview was a function of the latest read, but the confirmation was a function of the receipt, with a check added later. That check ignored a failed read, and a message from another tab that came during sending.
A receipt shows that a change was once committed, not that it is the latest.

**Fix.** Both views now have one state: unknown, until a read succeeds that began after the last event that could outdate it. Such events are entering the view, showing or hiding the tab, a message from another tab, going offline, and a read's
turning 30 s old, as after sleep. So the confirmation costs one more round trip. If that read fails, the page says that the request was recorded, offers the receipt, and says that the choices cannot be loaded.

Queueing the message that came during sending would have fixed the reported case alone. It misses a change from another device, which sends no message.

A tab now also announces the start of a change, and the others read once a second until its end. Otherwise they would state the old consent for as long as the reply is delayed. Blanking them until the end was rejected, because a closed tab never reports it.
A change from another device can still go unseen for 20 s.

**Unconfirmed changes** are stored before they are sent, since a reload during sending is the likeliest way to lose one. The store holds the public key, a time and a version, and is emptied once a record shows the change or a later one is confirmed.
A withdrawal counts as shown if the record lists a revocation from that time on, so a later consent on another device ends the reminder too.

**"Most private" could loosen a rule**, because a level's title is relative to the form, and a resident's own allowance can be below all levels. Hiding larger levels would keep residents from choosing them. Each larger level is now marked, and the review warns with both figures.

**Smaller ones.** A job is listed as soon as it reserves allowance. The editor keeps its entries until the rule's version changes. The status page replaces only the nodes that differ, and stacks its cells on a narrow screen.
`operator remove` advises a revocation only for a name that was an operator.

**Tests.** `tests/residents/test_open_page.py` and `test_status_page.py`, in Chromium and Firefox. Only Chromium can be taken offline, so Firefox gets failing requests and a stopped majority instead.
