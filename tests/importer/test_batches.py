"""Named batches: replacing, removing, the scope of identifiers, and the printed commands."""

import json
import shlex
import shutil
import struct

import pytest

from choiceledger.importer.erasure import erase_diary
from choiceledger.importer.errors import AmbiguousTripsError, InputError
from choiceledger.importer.operations import remove_batch
from choiceledger.importer.readers.mapping import DiaryMapping
from choiceledger.node.store.erasure import erase_in_place
from choiceledger.node.store.exports import inspect_store
from tests.cluster.harness import run_command
from tests.node.hosts import APPEND, EXAMPLES, GLOBAL, MERGE, Host, read_diaries

SKIP = 'unknown_modes = "skip"\nmodes = {car = [], bus = []}\n'
OPENPATH = """
    trip_id = "start"
    locations = {origin = "from", destination = "to", departure = "start"}
    zones = "zones.geojson"
    skims = "skims.toml"
    unknown_modes = "skip"
"""


@pytest.fixture
def host(tmp_path):
    return Host(tmp_path)


def format_trips(times, resident_id="r001"):
    """times is by trip identifier, with None for a trip that is relabelled as no trip."""
    return "resident_id,trip_id,choice,time\n" + "".join(
        f"{resident_id},{trip_id},{'bus' if time else 'not_a_trip'},{time or 1}\n"
        for trip_id, time in times.items()
    )


def import_batch(host, name, times, mapping="", **options):
    return host.import_files(
        format_trips(times), batch_name=name, mapping=mapping + SKIP, **options
    )


def read_times(host):
    return sorted(host.read_column("time"))


def read_batches(host):
    return inspect_store(host.store.load_snapshot()).batches


def test_batch_replaces_the_one_of_its_name_and_leaves_the_others(host):
    import_batch(host, "week 1", {1: 10, 2: 11})
    import_batch(host, "week 2", {1: 20, 2: 21})
    summary = import_batch(host, "Week 1", {2: 12})
    assert (summary.discarded_trip_count, summary.new_trip_count) == (2, 1)
    assert read_times(host) == [12, 20, 21]
    assert summary.batches == read_batches(host) == {"week 2": 2, "Week 1": 1}
    assert host.store.load_snapshot().column_names == ("choice", "time")
    assert remove_batch(host.directory, "WEEK 2") == (2, 1)
    assert (read_times(host), read_batches(host)) == ([12], {"Week 1": 1})
    assert import_batch(host, "all", {1: 5}, replace_trips=True).batches == {"all": 1}


def test_trips_without_a_batch_name_are_the_default_batch(host):
    host.import_files(format_trips({1: 10}))
    assert import_batch(host, "a", {1: 20}).batches == {"default": 1, "a": 1}
    import_batch(host, "default", {1: 11, 2: 12})
    assert read_times(host) == [11, 12, 20]
    remove_batch(host.directory, "default")
    assert remove_batch(host.directory, "a") == (1, 0)
    assert (read_times(host), read_batches(host)) == ([], {})


def test_only_batch_may_change_its_columns(host):
    import_batch(host, "a", {1: 10})
    host.import_files("resident_id,choice,cost\nr001,bus,3\n", batch_name="a")
    assert host.read_trips()["r001"] == [{"choice": "bus", "cost": 3}]
    with pytest.raises(InputError, match="has a column cost"):
        import_batch(host, "b", {1: 10})


@pytest.mark.parametrize(
    ("name", "times", "message"),
    [
        ("a", {}, "would lose its 1;"),
        ("a", {1: None}, "would lose its 1;"),
        (" ", {1: 5}, "must have 1 to 128"),
        ("a\nb", {1: 5}, "printable"),
        ("--merge", {1: 5}, "hyphen"),
    ],
)
def test_invalid_batch_changes_nothing(host, name, times, message):
    import_batch(host, "a", {1: 10})
    expected = host.store.path.read_bytes()
    with pytest.raises(InputError, match=message):
        import_batch(host, name, times)
    with pytest.raises(InputError, match="name the diary files"):
        host.import_files(batch_name="a")
    with pytest.raises(InputError, match="no batch 'b'"):
        remove_batch(host.directory, "b")
    assert host.store.path.read_bytes() == expected


def test_files_of_one_batch_share_their_identifiers(host):
    files = format_trips({1: 10, 2: 11}), format_trips({2: 11, 3: 12})
    assert host.import_files(*files, batch_name="a").trip_count == 3
    with pytest.raises(AmbiguousTripsError, match="numbers its trips anew"):
        host.import_files(files[0], format_trips({1: 20}), batch_name="a")
    host.import_files(files[0], format_trips({1: 20}), batch_name="a", mapping=MERGE)
    assert read_times(host) == [11, 20]


def test_files_of_one_batch_without_identifiers_add_up_unless_rows_are_equal(host):
    first, second = (f"resident_id,choice,time\nr001,bus,{time}\n" for time in (10, 11))
    assert host.import_files(first, second, batch_name="a").trip_count == 2
    with pytest.raises(AmbiguousTripsError, match="equals an earlier trip"):
        host.import_files(first, first, batch_name="a")
    assert host.import_files(first, first, batch_name="a", mapping=APPEND).trip_count == 2
    assert host.import_files(first, batch_name="b").trip_count == 3


def test_global_identifier_hides_the_earlier_version_until_its_batch_goes(host):
    import_batch(host, "export", {1: 10, 2: 11, 3: 12}, GLOBAL)
    summary = import_batch(host, "fixes", {1: 20, 2: None, 4: 21}, GLOBAL)
    assert (summary.corrected_trip_count, summary.removed_trip_count) == (1, 1)
    assert (read_times(host), summary.batches) == ([12, 20, 21], {"export": 1, "fixes": 2})
    import_batch(host, "fixes", {2: None}, GLOBAL)
    assert read_times(host) == [10, 12]
    remove_batch(host.directory, "fixes")
    assert read_times(host) == [10, 11, 12]


def test_global_identifiers_need_a_column(host):
    with pytest.raises(InputError, match="has no trip_id"):
        host.import_files("resident_id,choice\nr001,bus\n", mapping=GLOBAL)


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_erasure_deletes_superseded_versions(host, is_disk_full):
    for name, time in (("a", 1234.5678), ("b", 1234.25)):
        rows = f"r001,1,bus,{time},secret {name}\nr002,1,bus,{time // 100},open {name}\n"
        text = "resident_id,trip_id,choice,time,note\n" + rows
        host.import_files(text, batch_name=name, mapping=GLOBAL)
    sentinels = struct.pack("<d", 1234.5678), b"secret a"
    assert all(each in host.store.path.read_bytes() for each in sentinels)
    assert (
        erase_in_place(host.store, 0) if is_disk_full else erase_diary(host.directory, "r001")
    ) == 1
    assert not any(each in host.store.path.read_bytes() for each in sentinels)
    assert read_batches(host) == {"a": 0, "b": 1}
    remove_batch(host.directory, "b")
    assert host.read_column("note") == ["open a"]


def test_correction_without_a_batch_name_stays_in_the_batch_of_its_trip(host):
    import_batch(host, "a", {1: 10, 2: 11})
    import_batch(host, "b", {2: 20})
    host.import_files(format_trips({1: 15, 3: 16}), mapping=MERGE)
    assert read_batches(host) == {"a": 2, "b": 1, "default": 1}
    with pytest.raises(InputError, match="the batches 'a' and 'b' both have"):
        host.import_files(format_trips({2: 30}), mapping=MERGE)
    remove_batch(host.directory, "a")
    assert read_times(host) == [16, 20]


def test_dated_trip_in_two_batches_is_reported(host):
    text = "resident_id,choice,date\nr001,bus,2026-03-02\n"
    host.import_files(text)
    assert host.import_files(text + "r001,bus,2026-03-03\n", batch_name="a").copied_trip_count == 1


def test_unique_identifier_in_two_batches_is_reported_whatever_its_values(host):
    import_batch(host, "a", {"2026-03-02_1": 10, "2026-03-02_2": 11})
    assert import_batch(host, "b", {"2026-03-02_1": 12, "2026-03-09_2": 11}).copied_trip_count == 1
    import_batch(host, "c", {"T1": 10})
    assert import_batch(host, "d", {"T1": 10}).copied_trip_count == 0


def test_each_file_may_be_a_batch_in_an_import_and_in_a_table(host, tmp_path):
    paths = [host.write_file(format_trips({1: 10}), f"week-{week}.csv") for week in (1, 2)]
    for _ in range(2):
        summary = host.import_files(*paths, paths[0], mapping="batch_per_file = true")
        assert summary.batches == {"week-1": 1, "week-2": 1}
    with pytest.raises(AmbiguousTripsError, match="set batch_per_file = true"):
        read_diaries(paths)
    assert read_diaries([*paths, paths[0]], DiaryMapping(batch_per_file=True))[1].trip_count == 2
    conflicting_id = Host(tmp_path / "other").write_file(format_trips({1: 10}), "Week-1.tsv")
    with pytest.raises(InputError, match="would both be the batch"):
        host.import_files(*paths, conflicting_id, mapping="batch_per_file = true")


def test_lost_store_with_batches_is_not_rebuilt_from_file_names(host):
    path = host.write_file(format_trips({1: 10}))
    host.import_files(path, batch_name="a")
    backup = host.store.path.read_bytes()
    host.import_files(path, batch_name="b")
    host.store.path.write_bytes(backup)
    with pytest.raises(InputError, match="outdated"):
        host.import_files(path)
    with pytest.raises(InputError, match="outdated"):
        remove_batch(host.directory, "a")
    host.import_files(path, batch_name="a", replace_trips=True)
    assert host.import_files(path, batch_name="b").trip_count == 2


@pytest.mark.parametrize(
    ("index", "expected"),
    [(0, [5, 10, 11, 20]), (1, [5, 11, 20]), (2, [5, 20]), (3, [20])],
)
def test_error_prints_a_command_for_each_meaning_of_a_reused_identifier(host, index, expected):
    host.import_files(format_trips({1: 5}, "r002"))
    import_batch(host, "export", {1: 10, 2: 11})
    path = host.write_file(format_trips({1: 20}), "export.csv")
    lines = run_command("node", "import", host.directory, path).stderr.splitlines()
    commands = [shlex.split(line) for line in lines if line.startswith("  choiceledger ")]
    options = [" ".join(each[3:-2]) for each in commands]
    assert options == ["--batch export-2", "--merge", "--batch export", "--replace"]
    assert run_command(*commands[index][1:]).returncode == 0
    assert read_times(host) == expected


def test_wildcard_gives_no_imported_file_a_second_batch(host):
    paths = [host.write_file(format_trips({1: week}), f"week-{week}.csv") for week in (1, 2)]
    host.import_files(paths[0])
    for options in ({"mapping": "batch_per_file = true"}, {"batch_name": "a"}):
        with pytest.raises(InputError, match=r"week-1\.csv is already in the batch 'default'"):
            host.import_files(*paths, **options)
    lines = run_command("node", "import", host.directory, *paths).stderr.splitlines()
    command = next(shlex.split(line) for line in lines if line.startswith("  choiceledger "))
    assert run_command(*command[1:]).returncode == 0
    assert read_batches(host) == {"default": 1, "week-2": 1}
    with pytest.raises(InputError):
        host.import_files(*paths)
    assert host.import_files(paths[0], batch_name="copy").copied_trip_count == 1


def test_commands_list_and_remove_batches(host):
    host.import_files(format_trips({1: 5}))
    path = host.write_file(format_trips({1: 10, 2: 11}), "week.csv")
    output = run_command("node", "import", host.directory, path, "--batch-per-file").stdout
    for text in (output, run_command("node", "status", host.directory).stdout):
        assert "Batches: default (1 trips), week (2 trips)" in text
    result = run_command("node", "import", host.directory, path, "--batch", "week", "--append")
    assert "cannot add to it" in result.stderr
    result = run_command("node", "remove-batch", host.directory, "default", "--json")
    assert json.loads(result.stdout)["trip_count"] == 2
    status = json.loads(run_command("node", "status", host.directory, "--json").stdout)
    assert (status["batches"], list(status["columns"])) == ({"week": 2}, ["choice", "time"])


@pytest.fixture
def phone_host(tmp_path, monkeypatch):
    shutil.copytree(EXAMPLES.parent / "phone-host", tmp_path, dirs_exist_ok=True)
    monkeypatch.chdir(tmp_path)
    return Host(tmp_path)


def import_departures(host, departures, mapping="", **options):
    rows = (
        f'r001,drive,2026-03-0{each}-07:00,"(-105.05, 39.75)","(-104.95, 39.75)"'
        for each in departures
    )
    text = "\n".join(["resident_id,choice,start,from,to", *rows])
    return host.import_files(text, mapping=mapping + OPENPATH, **options).trip_count


DEPARTURES = ["1T23:58", "2T08:00", "2T12:00", "3T00:01"]


@pytest.mark.parametrize(
    "later",
    [
        ["2T00:03", *DEPARTURES[1:]],
        ["1T23:58", "2T08:04", *DEPARTURES[2:]],
        [*DEPARTURES[:3], "2T23:56"],
        ["1T23:57", "2T07:59", "2T11:59", "3T00:00"],
        ["2T12:05"],
    ],
)
@pytest.mark.parametrize("mapping", ["", GLOBAL])
def test_recomputed_departure_is_never_a_second_trip(phone_host, later, mapping):
    import_departures(phone_host, DEPARTURES, batch_name="export")
    with pytest.raises(AmbiguousTripsError, match="recomputed departure"):
        import_departures(phone_host, later, mapping, batch_name="b" if mapping else None)
    assert import_departures(phone_host, later, mapping, batch_name="export") == len(later)


def test_merge_refuses_a_trip_that_differs_only_in_its_departure(phone_host):
    import_departures(phone_host, DEPARTURES)
    with pytest.raises(AmbiguousTripsError) as raised:
        import_departures(phone_host, ["2T08:04"], MERGE)
    assert "merge" not in raised.value.meanings


def test_exports_of_later_days_and_longer_exports_need_no_declaration(phone_host):
    import_departures(phone_host, ["1T08:00", "1T21:00"])
    assert import_departures(phone_host, ["2T06:00", "2T12:00"]) == 4
    assert import_departures(phone_host, ["2T12:00", "2T17:00", "3T08:00"]) == 6
    assert import_departures(phone_host, ["1T08:00", "1T09:00", "1T21:00"]) == 7


@pytest.mark.parametrize("is_long", [False, True])
def test_date_and_time_in_two_identifier_columns_place_a_trip(host, is_long):
    def import_trips(*trip_ids):
        header = "resident_id,date,start_time," + ("mode,chosen" if is_long else "choice,x")
        text = "\n".join([header, *(f"r001,2026-03-0{each},bus,1" for each in trip_ids)])
        mapping = SKIP + 'trip_id = ["date", "start_time"]\n'
        mapping += 'long = {mode = "mode", chosen = "chosen"}' * is_long
        return host.import_files(text, mapping=mapping).trip_count

    import_trips("1,08:00", "1,17:00")
    assert import_trips("2,08:00") == 3
    with pytest.raises(AmbiguousTripsError, match="recomputed departure"):
        import_trips("1,08:00", "1,17:05")


@pytest.mark.parametrize("suffixes", [("T00:00+01:00", ""), ("", "T00:00+01:00")])
def test_date_in_an_identifier_may_not_gain_or_lose_an_offset(host, suffixes):
    first, second = (f"resident_id,day,n,choice\nr001,2026-03-02{x},1,bus\n" for x in suffixes)
    host.import_files(first, mapping='trip_id = ["day", "n"]')
    with pytest.raises(AmbiguousTripsError):
        host.import_files(second, mapping='trip_id = ["day", "n"]')


def test_numbered_phone_trips_are_told_apart_by_their_dates(phone_host):
    def import_trip(mode, departure):
        row = f'r001,1,{mode},2026-03-0{departure},"(-105.05, 39.75)","(-104.95, 39.75)"'
        text = f"resident_id,trip_id,choice,start,from,to\n{row}"
        return phone_host.import_files(text, mapping=OPENPATH.replace('trip_id = "start"', ""))

    import_trip("drive", "2 08:00")
    with pytest.raises(AmbiguousTripsError, match="another day"):
        import_trip("drive", "9 08:00")
    assert import_trip("not_a_trip", "2 08:05").removed_trip_count == 1
