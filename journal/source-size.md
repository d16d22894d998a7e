# The size of the source

## The problem

The previous release had 72,554 lines of Python, and the aim was to add this one's features at no larger size. With most of them in, it had 90,864. Compressing code and dropping a check were ruled out.

## What the search found

| Method | Result |
|---|---|
| `vulture`, after leaving out commands, callbacks and the public API | Two functions without a caller. One left a factor that was always 1 in every analysis's weights |
| Parameters whose default no caller overrides | One, outside the public API and the tests' hooks |
| Functions with equal syntax trees | Three pairs, of 4 to 8 lines |
| Runs of four or more equal lines | Imports, the signatures of one interface, and command-line options |
| Line coverage of `importer/`, `ledger/` and `dictionary/` by 1,448 of their direct tests | 96%. The importer's own tests leave out little but error branches, so no part of it is dead |

The guess had been a few thousand lines of remains from the redesigns. There were about a hundred.

| Change | Lines |
|---|---|
| The list that repeated every name in `ledger/entries/` | -75 |
| Dead functions, the constant factor, one copy of `list_summands`, and a module of one function | -15 |
| Guards against running leaders of formats 1 to 3, and [one module for each format](legacy-formats.md) | +239 |
| Splitting the diary reader, the merger, the importer's operations and the messages by job | +261 |

So the aim is missed, and the reorganization made the source larger. With the later fixes and features, it has about 94,300 lines. Of all lines, 10% are imports, 15% blank and 11% comments or docstrings, and every new module adds to the first two.

## What the excess buys

| Package | Previous release | Before the changes above | The main additions |
|---|---|---|---|
| `ledger/` | 4,644 | 7,549 | Histories that nodes return after a forced recovery (450), accounts and keys for 4 million residents (360), earlier formats (250), instalments, quotas and shared jobs, declared moves and diary versions, faults (150), links and yearly increases (130) |
| `operator/` | 9,424 | 11,264 | Checksums and quarantine (380), documents for budgets, reuse and searches (280), routes for quotas, links and moves (270), returned histories (230) |
| `importer/` | 6,547 | 7,804 | Batches and saved trip counts, durations and times (110), plain tables (60) |
| `client/` | 4,805 | 5,995 | Given models and local predictions (220), a whole ActivitySim component (170), searches (110) |

The rest is in the estimator and the tasks.

## What could still go, and at what price

| Remove | Lines | Price |
|---|---|---|
| Imports without `--batch`, with `--append` and `--merge` | About 900 | The previous release's documented commands would stop working, and several files of one batch would no longer be compared |
| `--proposer newton` and its analytic statistics | Not counted | The documented reference method |
| Formatting without trailing commas | Not counted | It would only compress |
