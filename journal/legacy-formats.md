# Earlier ledger formats as subclasses

## The problem

Replay must stay exact for four released formats. `FormatRules` had 27 flags, which 13 files of the live state machine and of the operator read. A reader of `Funding.reserve_allowances`
had to follow format 1 to understand format 5, and each new rule added a flag and a branch.

## Options

| Option | For | Against |
|---|---|---|
| Keep the flags | The fewest lines | Every live method carries its history |
| A frozen copy of the state machine for each format | Exact by construction | About 4,000 lines each, and an upgrade would have to convert between five kinds of state |
| One legacy subclass for each table, which reads the flags | Begun for the queue and the queries | The flags and their combinations remain |
| **One module for each format, whose classes override those of the next** | No flags. Format 6 adds one module, and no older one changes | The live classes need small methods to override |

The last was chosen. `ledger/rules.py` names the current classes, and `LedgerState` picks a set once, at the genesis and at each upgrade. That suffices because an upgrade ends every job.
Three attributes remain plain booleans of `Rules`, since they only switch a digest or an entry on. How an old *result* is presented is no rule of replay, and is in `legacy/results.py`.

The expectation was a gain of 500 lines. It cost 239, because an override needs a signature and imports where a flag needed an `if`.

`NodeRegistry` and `Job` are stored in snapshots, so they cannot be subclassed by format. The registry delegates to `NodeRules`. `Job.is_population_fixed` now follows from the data,
since formats 1 to 3 never set `opened_index`.

## Evidence

The recorded ledgers of the four releases were replayed before and after, each followed by an upgrade to format 5. The outcome and the whole encoded state were identical after each of 64,560 entries.
The test that replays a format under the next one's rules, and requires a difference, now covers all four formats instead of two.

## Code for old running programs

Deleted: what kept a running leader of formats 1 to 3 from resuming a restored job, by withholding keys and the leadership. Those releases can no longer run beside this one, so such a job can only be cancelled.

Kept, although the upgrade procedure says to let jobs end first: the handover to an operator of the previous release, and the pause of its jobs. An old leader accepts a job at any moment of a rolling upgrade.
Without those 30 lines, that job would spend budget that nobody can turn into a result.
