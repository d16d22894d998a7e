# The package layout, and tasks as bytes

## Layout

Six directories had 28 to 42 flat files. One scripted commit moved the modules and rewrote their imports, at a moment when no other change was open.
It follows the design review's layout, with these differences:

| Review | Here | Why |
|---|---|---|
| `errors` in `base/` | `errors.py` stays | Programs import it |
| Query records in `protocol/` | `queries/` stays | The estimator and the ledger share them, and neither may import the links |
| The roster's plan in `importer/` | `node/roster_plan.py` | A running node uses it, and `importer/` imports `node/` |

Static checks and 5,101 tests passed at once. One test found the only fault: the launcher starts the revocation agents by a module name relative to its own package.
A first attempt also renamed the variable `fleet` by text, which changed a heartbeat's field and prose. Names that are serialized need a rename by hand, so `vouch`,
`slope`, `curvature`, `ladder` and `fleet` remained at first. Later passes renamed identifiers one at a time, and kept each stored name through msgspec's `field(name=...)`.

## Tasks as bytes

A task was a union of ledger types, so a new analysis or field needed a new ledger format.

| Option | Verdict |
|---|---|
| Keep the map in the entry, decoded as plain values | No change on the wire, but the audit would recurse through whatever a task holds |
| Kind, version and bytes, beside frozen copies of the released records | Exact replay, but every record would exist twice |
| Kind, version and bytes, and the released formats' tasks as plain maps | **Chosen** |

Replay reads a task only to decide whether a submission repeats an earlier one. Releases wrote out different defaults, so `ledger/legacy/tasks.py` compares the maps without them.
The differential replay of four releases' random ledgers gives the same decisions as before. The first new task, `search`, needed no change to the stored task.
