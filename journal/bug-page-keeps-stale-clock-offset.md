# An open page never read the record again after the device's clock was corrected

**Found by** an independent model tester.

**How it showed.** A page that had opened under a clock an hour slow said "cannot be loaded" on every refresh once the clock was right.

**Cause.** The page measured its offset from the ledger's clock once, and operators refuse a read whose time is 5 minutes off.

**Fix.** A read that is `forbidden` measures the offset again, and is repeated once.

**Test.** `test_open_page_reads_again_after_the_clock_is_corrected`.
