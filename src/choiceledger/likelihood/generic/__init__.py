"""The compiled evaluator that serves every model family.

`programs` applies the formulas of `model.families` to the symbolic values of its `graph`, which
records and differentiates them, and `compiler` turns them into machine code, through `loops` and
`instructions`. `evaluator` integrates over random coefficients, through `proposals`, `draws` and
`probes`, and `pairs` interpolates most of a Hessian's probes.
"""
