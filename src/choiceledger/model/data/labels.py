"""Look-up tables for a text column's labels.

Building one takes time for each distinct label, which one diary can add by the thousand. A node
therefore builds them when it loads its store, and a job does no work for each label.
"""

import datetime
from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from choiceledger.model.data.arithmetic import limit_magnitudes
from choiceledger.model.data.diaries import BOOLEAN_LABELS
from choiceledger.model.structure import normalize_label


class LabelTable(tuple[str, ...]):
    """A column's labels. A numeric column has none, and goes through the same operations.

    Attributes:
        numbers: by label, the number that it spells, 0 or 1 for a Boolean, or NaN.
        stored_numbers: the same without a limit on the magnitude.
        codes: by label, a number that is equal for labels that differ only in spelling.
    """

    def __init__(self, labels: Iterable[str]) -> None:
        keys = [_replace_boolean(normalize_label(label)) for label in self]
        self._codes = {key: float(index) for index, key in enumerate(keys)}
        # The last entry serves missing values, and every value of a numeric column.
        numbers = np.array([*(key if isinstance(key, float) else np.nan for key in keys), 0.0])
        self.stored_numbers = numbers
        self.numbers = limit_magnitudes(numbers)
        self.codes = np.array([*(self._codes[key] for key in keys), 0.0])

    def get_code(self, key: str | float) -> float:
        """Return the code of a normalized label; in a numeric column, its stored number."""
        number = _convert_label_to_number(key)
        key = _replace_boolean(key)
        return self._codes.get(key, np.nan) if self._codes else number

    def decode_values(
        self, values: NDArray[np.float64], label_values: NDArray[np.float64]
    ) -> NDArray[np.float64]:
        """Return a numeric column's values, or label_values at a text column's labels."""
        indexes = np.fmin(np.abs(values), len(self)).astype(np.intp)
        decoded = values * float(len(self) == 0)
        decoded += label_values.take(indexes, mode="clip")
        return decoded


_EMPTY_TABLE = LabelTable(())


def get_label_table(labels: Sequence[str]) -> LabelTable:
    """Return labels, which a node's store supplies as a table, or else build their table."""
    if isinstance(labels, LabelTable):
        return labels
    return LabelTable(labels) if labels else _EMPTY_TABLE


def _replace_boolean(key: str | float) -> str | float:
    return BOOLEAN_LABELS.get(key, key) if isinstance(key, str) else key


def _convert_label_to_number(key: str | float) -> float:
    """Return the number that the importer stores for a cell that spells key, or NaN."""
    if isinstance(key, float):
        return key
    try:
        time = datetime.datetime.fromisoformat(key.upper())
    except ValueError:
        return BOOLEAN_LABELS.get(key, np.nan)
    return (time if time.tzinfo else time.replace(tzinfo=datetime.UTC)).timestamp()
