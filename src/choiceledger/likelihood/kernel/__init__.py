"""The compiled likelihood kernel. journal/likelihood-method.md has the measurements behind it.

Each SIMD lane serves one resident, so the code reads like the scalar formula for one resident.
A value derived from a diary exists only inside a vector, and `simd` has no operation that turns a
vector into a number. So no such value can reach a branch, a loop bound or an address: the work
depends only on the query and on the diaries' stored lengths.

A random coefficient is location + standard_deviation * z, or plus or minus the exponential of that
*latent* value, with z standard normal. In shapes, K counts random coefficients, J alternatives,
S the rivals (the alternatives that a trip did not choose), B blocks of trips, R draws, D those of
the Hessian, M probes and N the directions that span them.
"""
