"""An import recognizes the trips in a store that an earlier release has written."""

import shutil
import zipfile
from pathlib import Path

import pytest

from choiceledger.importer.errors import AmbiguousTripsError
from tests.node.hosts import GLOBAL, Host
from tests.release import stores

# The first hashed identifiers as they were spelled, and stored no departures. Neither had batches.
RELEASES = ["840798c", "4f6402e"]


def open_store(directory, release, case):
    host = Host(directory)
    host.store.path.parent.mkdir()
    with zipfile.ZipFile(Path(__file__).with_name(f"stores-{release}.zip")) as archive:
        host.store.path.write_bytes(archive.read(case))
    return host


@pytest.mark.parametrize("release", RELEASES)
@pytest.mark.parametrize("index", range(len(stores.SPELLINGS)))
def test_other_spelling_of_an_identifier_adds_no_duplicate(tmp_path, release, index):
    host = open_store(tmp_path, release, f"spelling-{index}")
    first, second = map(stores.format_spelled_trip, stores.SPELLINGS[index])
    for diary in (first, second, first):
        assert host.import_files(diary, mapping=stores.COMPOSITE_MAPPING).trip_count == 1


@pytest.mark.parametrize("release", RELEASES)
@pytest.mark.parametrize("index", range(len(stores.PADDINGS)))
def test_any_number_in_an_identifier_may_change_its_zeros(tmp_path, release, index):
    host = open_store(tmp_path, release, f"padding-{index}")
    columns, _, template = stores.PADDINGS[index]
    diary, mapping = stores.format_numbered_trips(columns, template, [1, 2, 3])
    for _ in range(2):
        assert host.import_files(diary, mapping=GLOBAL + mapping).trip_count == 9


@pytest.mark.parametrize("release", RELEASES)
@pytest.mark.parametrize("row_count", [2, 3])
def test_store_without_batches_learns_its_files(tmp_path, release, row_count):
    host = open_store(tmp_path, release, f"undated-{row_count}")
    assert [batch.name for batch in host.store.load_snapshot().batches] == ["default"]
    path = host.write_file(diary := stores.format_undated_trips(row_count), "week1.csv")
    assert host.merge_ambiguous_file(path, "another week's file").trip_count == row_count
    assert host.import_files(path).trip_count == row_count
    with pytest.raises(AmbiguousTripsError, match="another week's file"):
        host.import_files(host.write_file(diary, "week2.csv"))


def test_store_without_departures_stays_undated_until_it_is_replaced(tmp_path, monkeypatch):
    shutil.copytree(stores.EXAMPLES / "phone-host", tmp_path, dirs_exist_ok=True)
    monkeypatch.chdir(tmp_path)
    host, mapping = open_store(tmp_path, RELEASES[0], "phone"), stores.PHONE_MAPPING
    stored = host.write_file(stores.format_phone_trips([1, 2]), "stored.csv")
    later = host.write_file(stores.format_phone_trips([2, 3]), "later.csv")
    assert host.import_files(stored, mapping=f"merge = true\n{mapping}").trip_count == 2
    assert host.import_files(stored, mapping=mapping).trip_count == 2
    with pytest.raises(AmbiguousTripsError, match="whether it is that trip or another"):
        host.import_files(later, mapping=mapping)
    assert host.import_files(stored, later, mapping=mapping, replace_trips=True).trip_count == 3
