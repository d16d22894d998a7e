# Three ordinary actions failed on the resident's page

Found by an independent model tester.

**How it showed.** "Consent again" on the day of an expiry refused the prefilled day. A pasted link with a word after it
was "not complete". The certificate did not download while the link's operator was down.

**Cause.** An unchanged day kept its past time; removing spaces joined the word to the key; the link named one operator.

**Fix.** Only a future time is kept. The key's pattern allows spaces inside it and ends after 43 characters. The
certificate comes from any operator.

**Test.** The tests of the expiry, the pasted link and the certificate in `tests/residents/test_open_page.py`.
