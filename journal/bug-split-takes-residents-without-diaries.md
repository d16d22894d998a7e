# After a split, one node took the other's residents without their diaries

Found by an independent model tester.

**How it showed.** One of two new nodes continued in the revoked node's directory, and imported its own half with `--replace`. It took all 1,200
residents, and a mean was 10 for 55.

**Cause.** `--replace` discards trips but keeps every stored resident, and it counted as current for all of them.

**Fix.** The manifest lists the residents whom no import has listed or given a trip since the replacement. They do not move, unless their own node
reported that replacement: a plain rename then shows the ledger nothing about who has trips.

**Limit.** A residents file that lists the other half still claims it. Moving only residents with trips would publish who has none.

**Tests.** `test_replacement_takes_no_resident_whom_it_omits`, and the splits of `test_queries_use_exactly_the_current_diaries`.
