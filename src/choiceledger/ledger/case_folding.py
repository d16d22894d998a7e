"""Case folding as in Unicode 14, whatever the interpreter's version of Unicode.

Unicode never changes the full folding of an assigned character, but later versions assign new
capital letters. Folding only the ranges below, which Unicode 14 assigns throughout, is stable.
"""

import re
from collections.abc import Iterable

_FOLDED_RANGES = (
    "41-376 37F-37F 386-38A 38C-38C 38E-3A1 3A3-52E 531-556 587-587 10A0-10C5 10C7-10C7 10CD-10CD "
    "13F8-13FD 1C80-1C88 1C90-1CBA 1CBD-1CBF 1E00-1F0F 1F18-1F1D 1F28-1F3F 1F48-1F4D 1F50-1F56 "
    "1F59-1F59 1F5B-1F5B 1F5D-1F5D 1F5F-1F6F 1F80-1FB4 1FB6-1FC4 1FC6-1FD3 1FD6-1FDB 1FE2-1FEC "
    "1FF2-1FF4 1FF6-1FFC 2126-2183 24B6-24CF 2C00-2CF2 A640-A69A A722-A7C9 A7D0-A7D0 A7D6-A7D8 "
    "A7F5-A7F5 AB70-ABBF FB00-FB06 FB13-FB17 FF21-FF3A 10400-10427 104B0-104D3 10570-1057A "
    "1057C-1058A 1058C-10592 10594-10595 10C80-10CB2 118A0-118BF 16E40-16E5F 1E900-1E921"
)
_CHARACTER_CLASS = re.sub(r"(\w+) ?", lambda match: chr(int(match[1], 16)), _FOLDED_RANGES)
_FOLDED_RUN = re.compile(f"[{_CHARACTER_CLASS}]+")


def fold_name(name: str) -> str:
    """Return name as it is compared."""
    if name.isascii():
        return name.casefold()
    return _FOLDED_RUN.sub(lambda match: match[0].casefold(), name)


def record_names(known_names: dict[str, str], names: Iterable[str]) -> None:
    for name in filter(None, names):
        known_names.setdefault(fold_name(name), name)
