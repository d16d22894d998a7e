# Names are compared through one key

**Problem.** The manual says that names ignore letter case, and about 190 calls of `casefold` each kept that promise by themselves. One view of the
columns did not, so `pooled` raised `KeyError` for a header in upper case.

A test that spells every occurrence of every name differently, in diaries, dictionary, model and options, then found a sibling:
`compare` refused two fits whose filters differed only in case, because expressions compared their spellings.

| Option | Why not |
|---|---|
| A `str` subclass that ignores case in `==` and `hash` | A plain string misses it in a dictionary without any error, and msgspec does not encode it |
| Lower-case every name when it is read | Messages, exports and recorded jobs show the user's spelling |
| Make `Diaries` wrap its columns | About 80 lines of tests add columns to the dictionary that they passed |
| **`compute_name_key`, `NameMap`, and expressions that compare by key** | Chosen. `NameMap` replaced two mapping classes and a private index |

The ledger keeps its own folding, which is pinned to Unicode 14, because replay depends on it.

**A utility that reads the choice** predicts it perfectly, and was accepted and charged. It is now refused for new fits, in `pooled` and in
`screen`, which had reported such a term at p below 0.0001. The parser does not refuse it, so a recorded job stays readable. A filter or an availability may still read the choice:
modellers drop unknown choices, and make the chosen mode available, in that way.
