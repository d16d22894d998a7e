# Design arrays whose cost does not depend on diary values

A researcher writes the model and can time each step. Release 9910925 centred an attribute only if some trip needed it, and then
evaluated the expression again for the whole node. So one resident's flag made the first step 30% slower. It also removed
unusable trips, which made every later step's time depend on the filter.

## What depends on values, and what was done

| Dependence | Change |
|---|---|
| Unusable trips were removed | They stay, with zero features and one available alternative |
| Centring ran on demand | It always subtracts the chosen alternative's value, from the one evaluation |
| A column's labels were normalized at each mention, and only if some cell made the column text | Once per column (as measured below), and on a node when its store is loaded. A numeric column takes the same path, with an empty table |
| `exp`, `log` and `power` are slow on special arguments | They get clipped arguments, and arithmetic restores the special results |
| Subnormal operands are slow on many processors | Every intermediate value is 0, infinite, NaN or between 2^-500 and 2^500 |

Setting the processor's flush-to-zero flag would be cheaper than the last row, but NumPy has no portable way to do it. Padding
alone would have to cover the slow paths of thousands of terms on every trip that a diary might hold.

## Measurements

`benchmarks/timing/design.py` gives every trip the same kind of value. The table has the range over 12 kinds, in nanoseconds per
trip and term, on a 32-core AMD EPYC virtual machine at load 24. The release's column is the fastest of 3 runs, and the others are
medians of 30.

| Term | Release | Now | Now, without AVX-512 |
|---|---|---|---|
| `x` | 1.6 to 2.3 | 8.7 to 9.2 | 8.2 to 8.9 |
| `log(x)` | 3.0 to 7.7 | 19.9 to 20.7 | 22.3 to 24.1 |
| `exp(x)` | 3.0 to 45.1 | 26.3 to 27.5 | 22.4 to 24.8 |
| `x ** x` | 4.7 to 88.3 | 49.2 to 50.0 | 42.0 to 51.0 |
| `2 ** x` | 7.6 to 66.7 | 29.3 to 30.3 | 29.6 to 39.2 |
| Widest range of the other eight terms | 3.8 | 1.9 | 2.2 |
| One more distinct label, at 40 mentions, in microseconds | 54 to 137 | 1.6 to 3.4 | 1.6 to 2.9 |

This processor showed no penalty for subnormal products, so that guard's gain is unmeasured. The node's padding covers what remains.

The cost: the design of a `metro` node with 30,000 trips takes 7.1 to 7.5 ms instead of 3.1 to 3.3 ms (three alternating runs),
once per job.

`tests/model/test_equal_work.py` compares the executed bytecode and the arrays' shapes between diaries, and checks the operands
of the library functions. It measures no time.
