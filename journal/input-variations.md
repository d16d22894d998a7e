# Variations of the known wrong answers

Each known wrong answer had been fixed against one file. To see whether its whole kind was fixed, a model that had not
written the code tried similar files and commands.

## What was wrong

| Variation | Before | Now |
|---|---|---|
| 5% of the trips have a blank trip weight | Each got its diary's mean. A share of 0.739 came out as 0.727, and 10 of 10 intervals missed | The trip is left out, unless the diary's other weights are equal |
| Skims use 255, 500, 1000 or 1440 for no path, on 70% of the pairs | Read as travel times | The import stops, and names `no_path` |
| A skim table holds `-inf` | Refused | No path |
| A residents file from R has `NA` in its optional columns | `NA` became an institution's name, and was refused as a date | Empty. A spreadsheet's `#N/A` is refused, because it may hide a restriction |
| A residents file repeats a row; `TRIPS.CSV.GZ` | Refused | Read |
| A long file has a blank identifier | The error hid the file's other problems | One error lists them all |
| `job ratio` of a sum | Printed as `b_time+b_cost / b_cost` | In parentheses |

Dropping every blank weight would have been simpler, but a resident's weight may stand on only the first row of a diary.
Reading a repeated largest time as a code was rejected, because all pairs of an island can share one ferry time.

## What held

- About 590 re-saved copies of 12 kinds of input file, with other separators, letter case, dates and so on, showed no
  silent misread.
- Of 84 populations with a covariate that differs by node, one was refused: a node's median was 0.05 where most were near
  1.5, which looks like a wrong unit.
- An empty, halved, flipped, random, zeroed or deleted `jobs.cache` never shortened a resident's list of studies.
- Nine stores written by 9910925 and 564bd18 listed the same residents, and importing their files again added no trip.
- Nine skewed means (20,000 residents, epsilon 1, 60 jobs each; uneven diaries, weights, negative values, a Pareto tail)
  were covered 58 to 60 times.

## What remains

- About 30 of 60,000 trips had 200 times the others' weight, and all fell in one class. Its share of 0.261 came out as 0.202,
  and 60 of 60 intervals missed. So few residents do not show through the noise, and allowing for them would widen the
  interval of every weighted share. That cost was [accepted later](analysis-jobs.md#weights-that-the-norms-cannot-show).
- A long file with a blank identifier is refused, because the row's trip would otherwise remain with one mode fewer.
- In a sum of skims, a 0 means no path only in the first matrix.
- The MTC survey is refused for two population densities of 400 times their medians. The error suggests `verified`.
