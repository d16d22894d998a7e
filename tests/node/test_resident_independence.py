"""A resident's stored trips depend only on their own rows, the dictionary and the mapping."""

import random
import shutil

import numpy as np
import pytest

from choiceledger.dictionary.constraints import apply_constraints
from choiceledger.importer.errors import InputError
from choiceledger.model.data.columns import ColumnReader
from choiceledger.model.expressions import parse_data_expression
from tests.node.hosts import EXAMPLES, MERGE, PHONE_MAPPING, Host, define_columns

HEADER = "resident_id,choice,date,time,licence,note,departure_time,x0,y0,x1,y1"
OTHER_IDS = ("r002", "r003")
MAPPING = """
    unknown_modes = "skip"
    missing_values = ["1900-01-01 00:00:00"]
    merge = true
    missing.note = [-9]
    units.time = 0.5
"""
PLAIN_MAPPING = 'ignore = ["departure_time", "x0", "y0", "x1", "y1"]\nmodes = {bus = [], car = []}'
COLUMNS = """
    date = {type = "date"}
    time = {}
    note = {type = "text", optional = true}
    licence = {optional = true, labels = ["yes", "no"%s]}
"""
DEPARTURES = ["2026-03-09 08:30:00", "2026-03-08 02:30:00", "1900-01-01 00:00:00"]
ODD_CELLS = [
    "",
    "",
    "yes",
    "TRUE",
    "learner",
    "12 min",
    '"1,5"',
    "2.5",
    "-9",
    "999",
    "2026-03-02",
    "far",
]


def draw_exports(generator, resident_id):
    """Return a diary's first export, and a longer one that relabels some of its trips."""
    trips = [
        [
            resident_id,
            generator.choice(["bus", "car"]),
            f"2026-03-0{day}",
            generator.choice(["10", "12.5"]),
            "" if day < 5 else generator.choice(["yes", "TRUE", "0"]),
            generator.choice(["", "-9"]),
            generator.choice(DEPARTURES),
            "-105.05",
            "39.75",
            "-104.95",
            "39.75",
        ]
        for day in range(1, 7)
    ]
    later = [[trip[0], generator.choice([trip[1], "not_a_trip"]), *trip[2:]] for trip in trips]
    later.append([resident_id, "car", "2026-03-07", "9", "no", "", DEPARTURES[0], *trips[0][7:]])
    return [trips[:4], later]


def import_exports(directory, diaries, is_phone):
    """Return the other residents' stored trips, or None if an import stops."""
    host, mapping = Host(directory), (PHONE_MAPPING if is_phone else PLAIN_MAPPING) + MAPPING
    for index, labels in enumerate(["", ', "learner"']):
        rows = [",".join(row) for diary in diaries for row in diary[index]]
        dictionary = None if is_phone else define_columns(COLUMNS % labels)
        try:
            host.import_files("\n".join([HEADER, *rows]), mapping=mapping, dictionary=dictionary)
        except InputError:
            return None
    return {resident_id: host.read_trips()[resident_id] for resident_id in OTHER_IDS}


@pytest.mark.parametrize("is_phone", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_no_cell_changes_the_trips_of_other_residents(tmp_path, monkeypatch, seed, is_phone):
    shutil.copytree(EXAMPLES.parent / "phone-host", tmp_path, dirs_exist_ok=True)
    monkeypatch.chdir(tmp_path)
    generator = random.Random(seed)
    others = [draw_exports(generator, resident_id) for resident_id in OTHER_IDS]
    expected = import_exports(tmp_path / "alone", others, is_phone)
    assert expected and all(expected.values())
    accepted_count = 0
    for index in range(60):
        diary = draw_exports(generator, "r001")
        row = generator.choice(generator.choice(diary))
        row[generator.randrange(2, len(row))] = generator.choice(ODD_CELLS)
        actual = import_exports(tmp_path / str(index), [diary, *others], is_phone)
        assert actual in (None, expected), row
        accepted_count += actual is not None
    assert accepted_count >= 15


@pytest.mark.parametrize("first_cell", ["yes", ""])
def test_new_text_label_makes_a_column_text_whatever_the_store_holds(tmp_path, first_cell):
    host, header = Host(tmp_path), "resident_id,trip_id,choice,licence\n"
    for row, labels in ((f"r001,1,bus,{first_cell}", ""), ("r002,1,bus,learner", ', "learner"')):
        host.import_files(header + row, dictionary=define_columns(COLUMNS % labels))
    assert host.read_column("licence") == [first_cell or None, "learner"]


def test_jobs_read_every_boolean_spelling_as_its_label(tmp_path):
    host, dictionary = Host(tmp_path), define_columns(COLUMNS % ', "learner"')
    rows = [f"r001,bus,{cell}" for cell in ("yes", "TRUE", "1", "no", "FALSE", "0", "learner")]
    host.import_files("\n".join(["resident_id,choice,licence", *rows]), dictionary=dictionary)
    reader = ColumnReader(apply_constraints(host.store.load_snapshot().diaries, dictionary.columns))
    for label, expected in (("yes", [1, 1, 1, 0, 0, 0, 0]), ("no", [0, 0, 0, 1, 1, 1, 0])):
        values = reader.evaluate_expression(parse_data_expression(f"licence == '{label}'", ()))
        np.testing.assert_array_equal(values, expected)


@pytest.mark.parametrize("has_trip_ids", [False, True])
def test_missing_codes_of_one_file_leave_stored_trips_alone(tmp_path, has_trip_ids):
    host, header = Host(tmp_path), f"resident_id,{'trip_id' if has_trip_ids else 'x'},choice,toll\n"
    host.import_files(header + "r001,1,bus,0\n")
    host.import_files(header + "r001,2,bus,3\nr002,1,bus,0\n", mapping=MERGE + "missing.toll = [0]")
    assert host.read_column("toll") == [0, 3, None]
