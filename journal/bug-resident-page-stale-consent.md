# The resident's page showed an old consent as current

Found by an independent model tester.

**How it showed.** With two tabs, one said "Your consent is active" after a withdrawal. The other said that no study may
use the diary, without a Withdraw button, while a study charged the resident. An expiry went unnoticed too.

**Cause.** The page read the record only on entering the overview.

**Fix.** The overview and the confirmation read again when another tab reports a change, when the tab is shown or
focused, at the expiry, and every 20 s while visible. A tab that is shown states no consent and offers Withdraw until it
has read. An unchanged record is not redrawn, which keeps the focus. Cost: two reads per visible page every 20 s. A
change on another device can be 20 s old.

**Test.** The first five tests of `tests/residents/test_open_page.py`, in Chromium and Firefox.
