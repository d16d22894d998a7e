"""Changes to diaries, and totals that serve as oracles."""

from dataclasses import replace

import numpy as np

from tests.estimation.binary_logits import (
    generate_binary_diaries,
)


def replace_columns(**columns):
    diaries = generate_binary_diaries()
    return replace(diaries, columns={**diaries.columns, **columns})


def sum_capped_rows(rows, cap):
    """Return the sum of rows, each shortened to a norm of at most cap."""
    return cap / np.linalg.norm(rows, axis=1).clip(cap) @ rows
