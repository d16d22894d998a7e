"""Fits of utilities that are nonlinear in their parameters. See docs/nonlinear-models.md.

The planner evaluates the model's formulas on synthetic *reference trips*, which hold no diary's
values. That gives it coordinates in which the utilities are nearly linear, whatever the formula.
"""
