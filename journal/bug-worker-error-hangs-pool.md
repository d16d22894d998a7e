# An expected error in a worker hung `multiprocessing.Pool`

Found by an independent model tester.

**How it showed.** The pool's result thread died with a `TypeError`.

**Cause.** Unpickling called `__init__` with the message alone.

**Fix.** `ChoiceLedgerError.__reduce__` restores any subclass without calling `__init__`.

**Test.** `test_errors_keep_their_attributes_through_pickling`.
