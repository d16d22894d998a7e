"""Later exports of trips that have no identifiers."""

import pytest

from choiceledger.importer.errors import AmbiguousTripsError
from tests.node.hosts import MERGE, Host

FIRST, SECOND, THIRD = (f"2026-03-0{day},10" for day in (2, 3, 4))


def format_export(*trips):
    return "resident_id,choice,date,distance\n" + "".join(f"r001,{trip}\n" for trip in trips)


@pytest.mark.parametrize("is_one_import", [False, True])
@pytest.mark.parametrize(
    ("earlier", "later", "expected_choices", "expected_ambiguous_count"),
    [
        (["car,,1", "bus,,2"], ["not_a_trip,,1", "bus,,2", "car,,3"], ["bus", "car"], 0),
        (["car,,1", "car,,1"], ["not_a_trip,,1", "car,,1"], ["car"], 0),
        (["car,,1"], ["not_a_trip,,1", "car,,1"], ["car"], 0),
        ([f"car,{FIRST}", f"bus,{SECOND}"], [f"not_a_trip,{FIRST}"], ["bus"], 0),
        (["car,,1", "bus,,2"], ["not_a_trip,,1"], ["car", "bus"], 1),
        ([f"car,{FIRST}", f"bus,{FIRST}0"], [f"not_a_trip,{FIRST}"], ["car", "bus"], 1),
        (
            [f"car,{FIRST}", f"bus,{FIRST}", f"bus,{THIRD}"],
            [f"not_a_trip,{FIRST}"],
            ["car", "bus", "bus"],
            1,
        ),
        (["car,,1", "bus,,2"], ["not_a_trip,,1 km", "bus,,2"], ["car", "bus"], 1),
        (["car,,1", "bus,,2"], ["bus,,1", "bus,,2"], ["car", "bus", "bus"], 1),
        (["car,,1"], ["bus,,2", "not_a_trip,,3"], ["car", "bus"], 0),
        (["not_a_trip,,1", "bus,,2"], ["car,,1", "bus,,2"], ["bus", "car"], 0),
    ],
)
def test_relabelled_trip_is_removed_or_reported(
    tmp_path, is_one_import, earlier, later, expected_choices, expected_ambiguous_count
):
    host, exports = Host(tmp_path), [format_export(*earlier), format_export(*later)]
    mapping = 'unknown_modes = "skip"\nmodes = {car = "car", bus = "bus"}'
    # A date shows that the skipped row is the earlier trip.
    if earlier != [f"car,{FIRST}", f"bus,{SECOND}"]:
        with pytest.raises(AmbiguousTripsError):
            host.import_files(*exports, mapping=mapping)
        mapping = MERGE + mapping
    if not is_one_import:
        host.import_files(exports.pop(0), mapping=mapping)
    summary = host.import_files(*exports, mapping=mapping)
    assert host.read_column("choice") == expected_choices
    assert summary.ambiguous_trip_count == expected_ambiguous_count
    host.import_files(exports[-1], mapping=mapping)
    assert host.read_column("choice") == expected_choices
