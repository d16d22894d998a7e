"""How the names of columns, modes and labels are compared. Their spelling is kept for display.

The ledger compares by `ledger.case_folding` instead, which no version of Unicode can change.
"""

import unicodedata
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import NewType, TypeVar

NameKey = NewType("NameKey", str)

_Value = TypeVar("_Value")


def compute_name_key(name: str) -> NameKey:
    """Return a key that ignores letter case, runs of spaces and how an accent is encoded."""
    return NameKey(" ".join(unicodedata.normalize("NFC", name).casefold().split()))


class NameMap(Mapping[str, _Value]):
    """Finds a name in any spelling, and iterates over the given ones.

    Each access calls load_value with the given spelling.
    """

    def __init__(self, names: Iterable[str], load_value: Callable[[str], _Value]) -> None:
        self._names = {compute_name_key(name): name for name in names}
        self._load_value = load_value

    def __getitem__(self, name: str) -> _Value:
        return self._load_value(self._names[compute_name_key(name)])

    def __contains__(self, name: object) -> bool:
        return isinstance(name, str) and compute_name_key(name) in self._names

    def __iter__(self) -> Iterator[str]:
        return iter(self._names.values())

    def __len__(self) -> int:
        return len(self._names)


def create_name_map(values: Mapping[str, _Value]) -> NameMap[_Value]:
    """Return a view of values, whose names must not change afterwards."""
    return values if isinstance(values, NameMap) else NameMap(values, values.__getitem__)
