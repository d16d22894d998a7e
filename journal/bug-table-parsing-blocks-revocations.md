# Long table descriptions made revocations fail

Found by an independent model tester.

**How it showed.** While one researcher repeated rejected submissions of 410 KB, 13 of 16 revocations failed.

**Cause.** Tables and segmentations were parsed on the event loop, for up to 0.85 s a request.

**Fix.** They are parsed on the background thread, like models, expressions and dictionaries. That thread also gives up the interpreter lock after 0.5 ms
instead of 5, and long lists of jobs are built one at a time, in batches. Under the same load, 8 of 8 revocations took at most 0.5 s.

**Tests.** `test_tables_are_not_parsed_on_the_event_loop`. `python -m tests.cluster.combined_loads` applies this and eight other loads, and a flood of
handshakes from 1,000 addresses, at all three operators. With everything on 4 cores, 100 residents revoked at once in at most 6.1 s, and another
researcher's fit took 23 s.
