# Preparing the shared consortium's run

**Question.** The full-size run needs about 500 machines, and can be paid for once. What must be settled before it?

## Placement

Equal ranges of nodes, as in `deployment.py`, would put the node of 59,488 residents on one core. At the rehearsal's 12.7 ms a resident, its fit would take 13 minutes, and the search 3 to 5 hours. The benchmark gives each large node
its own machine of up to 8 cores, and balances the others by size. The largest node still has 7,400 residents a core, against at most 4,400 elsewhere. So 300 machines should be as fast as 500, for two thirds of the core-hours.

## Control

Each machine runs one command with a common start time, and injects its own faults. The client appends its records as they happen, and the report reads only those. So a run that is cut short keeps its figures, and the reference needs no machines.
A rehearsal runs the same commands, with a directory and a loopback address for each machine. There is no second, local path that could differ.

Interactive fits first started on a schedule, and piled up behind each other. They now run in turn, which also bounds a node's memory to two jobs.

## The reference

`pooled` shares the product's parser and evaluator, and needs all diaries in one place. The reference takes one Newton step from the estimate, node by node, in plain NumPy.
Its distance from `pooled` on 2,000 residents and a variant of 35 parameters, in standard errors:

| Draws | Root mean square; worst | CPU time a resident |
|---|---|---|
| 256 | 0.09; 0.29 | 1.9 ms |
| **1,024** | 0.03; 0.10 | 4.3 ms |
| 1,024, from a start one standard error away | 0.03; 0.09 | 3.9 ms |
| 4,096 | 0.02; 0.07 | 18 ms |

Random error does not grow with the population, but a bias would be 22 times as many standard errors at a million. These runs cannot tell the two apart. If a full-size check misses narrowly, repeat it with `--draws 4096`.

## What the rehearsals found

| Find | Outcome |
|---|---|
| Beside one absent node, a fit to a precision spent its whole cap: 10 to 60 times its usual cost | Fixed in the budget's target, which counted the outage's widening |
| A search made no progress under churn | [Long queries](long-queries.md) |
| A faulty node was quarantined during the baseline, and so flipped nothing later | Flips start with the search |
| On busy cores, one planner step of the search took over 10 s, so its worker was replaced | It recovered by replay, with a doubled timeout. Left as it is |
