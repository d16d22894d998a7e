import base64
import collections
import csv
import random
import signal
import struct
import subprocess
import sys

import pytest
from nacl.signing import SigningKey

from choiceledger.importer.erasure import erase_diary
from choiceledger.importer.errors import InputError
from choiceledger.importer.merging import sorter
from choiceledger.importer.readers import table_files
from choiceledger.node.store.residents import ResidentRow
from tests.node.hosts import EXAMPLES, MERGE, RESIDENTS, Host, limit_file_size, read_diaries

HEADER = "resident_id,choice,time\n"
RANDOM_KEYS = {"derive_seed": None, "operator_address": "ledger.example:8443"}


@pytest.fixture
def host(tmp_path):
    return Host(tmp_path)


@pytest.fixture
def small_buffers(monkeypatch):
    monkeypatch.setattr(sorter, "BUFFER_BYTES", 2000)
    monkeypatch.setattr(table_files, "_CSV_BLOCK_BYTES", 256)


def read_link_keys(host):
    """Return resident identifier -> the public key of the resident's link."""
    keys = {}
    for row in csv.DictReader((host.directory / "links.csv").read_text().splitlines()):
        prefix, fragment = row["link"].split("#")
        assert prefix == "https://ledger.example:8443/resident"
        seed = base64.urlsafe_b64decode(fragment + "=")
        keys[row["resident_id"]] = bytes(SigningKey(seed).verify_key)
    return keys


def read_stored_keys(host):
    return {row.resident_id: row.public_key for row in host.store.load_snapshot().residents}


def test_equal_trips_are_kept_once_per_occurrence_in_a_file(host):
    first = HEADER + "r001,bus,10\n" * 2 + "r002,bus,10\n"
    assert host.import_files(first).trip_count == 3
    assert host.import_files(first, mapping=MERGE).trip_count == 3
    assert host.import_files(first, first, mapping=MERGE).trip_count == 3
    summary = host.import_files(first + "r001,Bus,10.0\nr001,walk,20\n", mapping=MERGE)
    assert (summary.new_trip_count, summary.duplicate_trip_count) == (2, 3)
    assert host.read_column("time") == [10, 10, 10, 20, 10]


@pytest.mark.parametrize(
    ("rows", "options", "is_changed"),
    [
        ("r001,1,bus,10\n", {"mapping": MERGE}, False),
        ("r001,2,bus,10\n", {}, True),
        ("r001,1,walk,10\n", {"mapping": MERGE}, True),
        ("r001,1,walk,10\nr002,1,bus,10\n", {"replace_trips": True}, True),
        ("new,1,bus,10\n", {"residents": [ResidentRow("new", (), 1.0)]}, False),
    ],
)
def test_store_records_the_last_import_that_changed_a_diary(host, rows, options, is_changed):
    header = "resident_id,trip_id,choice,time\n"
    host.import_files(header + "r001,1,bus,10\n")
    first = host.import_files(header + "r002,1,bus,10\n").import_counter
    second = host.import_files(header + rows, **options).import_counter
    erase_diary(host.directory, "r002")
    assert host.store.load_snapshot().diary_counter == (second if is_changed else first)


def test_trip_id_separates_equal_trips_and_applies_corrections(host):
    header = "resident_id,trip_id,choice,time\n"
    host.import_files(header + "r001,1,bus,10\nr002,1,bus,10\n")
    host.import_files(header + "r001,a7,bus,10\nr002,1.0,bus,15\n", mapping=MERGE)
    host.import_files(
        header + "r001,a7,bus,10\nr001,01,bus,12\n", mapping=MERGE + 'text = ["trip_id"]'
    )
    assert host.read_column("time") == [10, 10, 12, 15]
    assert "trip_id" not in host.store.load_snapshot().column_names


@pytest.mark.usefixtures("small_buffers")
@pytest.mark.parametrize("seed", range(3))
def test_appends_match_a_multiset_union(host, seed):
    generator = random.Random(seed)
    residents = [ResidentRow(f"r{index}", (), 1.0) for index in range(30)]
    expected = collections.Counter()
    for _ in range(3):
        files = [
            [
                (f"r{generator.randrange(28)}", generator.choice("abc"), generator.randrange(3))
                for _ in range(generator.randrange(400))
            ]
            for _ in range(2)
        ]
        texts = [HEADER + "".join("{},{},{}\n".format(*row) for row in rows) for rows in files]
        host.import_files(*texts, residents=residents, mapping=MERGE)
        for rows in files:
            expected |= collections.Counter(rows)
    assert expected == collections.Counter(
        (resident_id, trip["choice"], trip["time"])
        for resident_id, trips in host.read_trips().items()
        for trip in trips
    )


@pytest.mark.usefixtures("small_buffers")
def test_shuffled_long_file_is_pivoted_across_runs(host):
    rows = [
        f"r00{1 + trip % 3},{trip},{mode},{int(mode == trip % 2)},{10 * trip + mode}\n"
        for trip in range(200)
        for mode in range(2)
    ]
    random.Random(0).shuffle(rows)
    mapping = 'modes = {a = 0, b = 1}\nlong = {mode = "mode", chosen = "chosen"}'
    host.import_files("resident_id,trip_id,mode,chosen,time\n" + "".join(rows), mapping=mapping)
    actual = zip(*map(host.read_column, ("time_a", "time_b", "choice")), strict=True)
    assert sorted(actual) == [(10 * trip, 10 * trip + 1, "ab"[trip % 2]) for trip in range(200)]


def test_other_columns_need_a_replacement(host):
    host.import_files(HEADER + "r001,bus,10\n")
    wider = "resident_id,choice,time,cost\nr001,bus,10,2\n"
    with pytest.raises(InputError, match=r"has a column cost, but the store does not.*--replace"):
        host.import_files(wider)
    with pytest.raises(InputError, match="would discard every diary"):
        host.import_files("", replace_trips=True)
    host.import_files(wider, replace_trips=True)
    assert host.read_column("cost") == [2]


def test_failed_import_changes_nothing(host):
    host.import_files(HEADER + "r001,bus,10\n", residents=RESIDENTS[:1], **RANDOM_KEYS)
    content, keys = host.store.path.read_bytes(), read_link_keys(host)
    with pytest.raises(InputError, match=r"diary1\.csv, row 2"):
        host.import_files(HEADER + "r002,bus,1\n", HEADER + "r003,bus,12 min\n", **RANDOM_KEYS)
    assert host.store.path.read_bytes() == content
    assert list(host.store.path.parent.iterdir()) == [host.store.path]
    assert read_link_keys(host) == keys


def test_new_residents_follow_the_stored_ones_and_keys_never_change(host):
    host.import_files(residents=RESIDENTS[2:], **RANDOM_KEYS)
    first_keys = read_stored_keys(host)
    changed = ResidentRow("r003", ("research",), 1.0)
    summary = host.import_files(residents=[*RESIDENTS[:2], changed], **RANDOM_KEYS)
    assert (summary.new_resident_count, summary.changed_rule_count) == (2, 1)
    assert list(read_stored_keys(host)) == ["r003", "r001", "r002"]
    assert first_keys.items() < read_link_keys(host).items() == read_stored_keys(host).items()
    assert (host.directory / "links.csv").stat().st_mode & 0o777 == 0o600
    with pytest.raises(InputError, match="'r003' is stored with another public_key"):
        host.import_files(residents=[ResidentRow("r003", (), 1.0, public_key=bytes(32))])
    with pytest.raises(InputError, match="'r003' and 'r004' have the same public_key"):
        host.import_files(residents=[ResidentRow("r004", (), 1.0, public_key=first_keys["r003"])])


def test_private_keys_are_only_in_the_links_file(host):
    host.import_files(HEADER + "r001,bus,10\n", residents=RESIDENTS, **RANDOM_KEYS)
    links_path = host.directory / "links.csv"
    links = [row["link"] for row in csv.DictReader(links_path.read_text().splitlines())]
    links_path.unlink()
    content = b"".join(path.read_bytes() for path in host.directory.rglob("*") if path.is_file())
    assert len(links) == len(RESIDENTS)
    for link in links:
        fragment = link.split("#")[1]
        seed = base64.urlsafe_b64decode(fragment + "=")
        assert bytes(SigningKey(seed).verify_key) in content
        assert seed not in content and fragment.encode() not in content


def test_import_killed_before_its_commit_keeps_the_links_valid(host):
    script = """
import os, pathlib, signal, sys
from choiceledger.cli.main import main
replace = pathlib.Path.replace
def replace_unless_store(source, target):
    if target.name == "store":
        os.kill(os.getpid(), signal.SIGKILL)
    replace(source, target)
pathlib.Path.replace = replace_unless_store
main()
"""
    arguments = ["node", "import", host.directory, EXAMPLES / "wide.csv"]
    arguments += ["--residents", EXAMPLES / "residents.csv"]
    arguments += ["--link-address", RANDOM_KEYS["operator_address"]]
    assert subprocess.run([sys.executable, "-c", script, *arguments]).returncode == -signal.SIGKILL
    assert host.store.read_import_counter() == 0
    keys = read_link_keys(host)
    host.import_files(EXAMPLES / "wide.csv", **RANDOM_KEYS)
    assert read_stored_keys(host) == read_link_keys(host) == keys
    assert list(host.store.path.parent.iterdir()) == [host.store.path]


def test_full_disk_leaves_the_store_unchanged(host):
    """Only the last bytes of the new store do not fit."""
    host.import_files(HEADER + "r001,bus,10\n")
    path = host.write_file(HEADER + "r002,bus,20\n")
    with limit_file_size(host.store.path.stat().st_size), pytest.raises(OSError, match="too large"):
        host.import_files(path)
    assert host.read_column("time") == [10]


def test_erased_diary_leaves_the_disk_and_stays_out(host):
    content = HEADER + "r001,bus,10\nr002,hovercraft,987654.321\nr003,walk,30\n"
    host.import_files(content)
    sentinels = (b"hovercraft", struct.pack("<d", 987654.321))
    assert all(sentinel in host.store.path.read_bytes() for sentinel in sentinels)
    assert erase_diary(host.directory, "r002") == 1
    for options in (None, {"mapping": MERGE}, {"replace_trips": True}):
        if options is not None:
            assert host.import_files(content, **options).erased_trip_count == 1
        assert list(host.store.path.parent.iterdir()) == [host.store.path]
        assert not any(sentinel in host.store.path.read_bytes() for sentinel in sentinels)
        assert host.read_column("choice") == ["bus", "walk"]
        assert list(host.read_trips()) == ["r001", "r002", "r003"]


def test_files_without_a_mapping_may_use_codes_and_any_choice_column(host):
    coded = "ID\tresident_id\tCHOICE\tCAR_AV\tSM_AV\r\n1\t9\t2\t0\t1\r\n2\t4\t3\t1\t1\r\n"
    resident_ids, diaries = read_diaries([host.write_file(coded), host.write_file("", "empty")])
    assert resident_ids == ["9", "4"]
    assert diaries.columns["CHOICE"].tolist() == [2, 3]
    assert not diaries.labels
    _, diaries = read_diaries([host.write_file("resident_id,mode\na,bus\n")])
    assert dict(diaries.labels) == {"mode": ("bus",)}
    assert read_diaries([host.write_file("")])[1].trip_count == 0
