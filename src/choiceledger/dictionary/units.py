"""The units that a mapping file can convert between."""

from fractions import Fraction

from choiceledger.base.names import compute_name_key

# For each quantity: the names of a unit -> its size.
_QUANTITIES = (
    {
        "ms millisecond": Fraction(1, 1000),
        "s sec second": Fraction(1),
        "min minute": Fraction(60),
        "h hr hour": Fraction(3600),
    },
    {
        "ft foot feet": Fraction("0.3048"),
        "m metre meter": Fraction(1),
        "km kilometre kilometer": Fraction(1000),
        "mi mile": Fraction("1609.344"),
    },
    {"cent": Fraction(1), "dollar usd": Fraction(100)},
    {"cent": Fraction(1), "euro eur": Fraction(100)},
)


def compute_unit_factor(unit: str | float, target_unit: str) -> Fraction:
    """Return the exact factor from unit to target_unit, or raise ValueError.

    Args:
        unit: a name, "UNIT to UNIT", or the factor itself.
        target_unit: the data dictionary's unit, or "".
    """
    if not isinstance(unit, str):
        return Fraction(str(unit))
    source_unit, _, stated_target = unit.partition(" to ")
    for target in (target_unit, stated_target):
        if target and compute_name_key(source_unit) == compute_name_key(target):
            return Fraction(1)
        for sizes in _QUANTITIES:
            source_size, target_size = _find_size(sizes, source_unit), _find_size(sizes, target)
            if source_size and target_size:
                return source_size / target_size
    target = stated_target or target_unit
    raise ValueError(
        f"cannot convert {source_unit!r} to {repr(target) if target else 'an undeclared unit'}; "
        'under [units], write a factor such as 0.01, or two units such as "seconds to minutes"'
    )


def is_same_unit(first: str, second: str) -> bool:
    try:
        return compute_unit_factor(first.strip(), second.strip()) == 1
    except ValueError:
        return False


def is_time_unit(unit: str) -> bool:
    return any(_find_size(sizes, unit) and _find_size(sizes, "seconds") for sizes in _QUANTITIES)


def _find_size(sizes: dict[str, Fraction], unit: str) -> Fraction | None:
    name = compute_name_key(unit.strip())
    singular = name.removesuffix("s") if len(name) > 2 else name
    return next((size for names, size in sizes.items() if singular in names.split()), None)
