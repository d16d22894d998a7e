"""The compiled evaluator that serves every model family.

`programs` applies the formulas of `model.families` to the symbolic values of its `graph`, which
records and differentiates them, and `assembly` turns them into instructions for `interpreter`.
`evaluator` integrates over random coefficients, through `proposals`, `draws` and `probes`.
"""
