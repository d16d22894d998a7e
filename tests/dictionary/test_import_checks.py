import datetime

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from msgspec.structs import replace

from choiceledger.dictionary.records import ColumnDefinition
from choiceledger.dictionary.violations import describe_violations
from choiceledger.importer.errors import InputError
from choiceledger.importer.readers.values import widen_floats
from tests.dictionary.samples import DICTIONARY, generate_trips
from tests.node.hosts import APPEND, MERGE, Host


@pytest.fixture
def host(tmp_path):
    return Host(tmp_path)


@pytest.fixture
def trips():
    """Row 2 of the file is a cycle trip on which driving is available."""
    trips = generate_trips(["r001", "r002", "r003"], 100).astype(object)
    trips.loc[0, ["choice", "available_drive", "time_drive"]] = ["cycle", 1, 20]
    return trips


def import_trips(host, trips, mapping="", dictionary=DICTIONARY):
    return host.import_files(trips.to_csv(index=False), mapping=mapping, dictionary=dictionary)


def write_parquet(host, trips):
    trips.to_parquet(host.directory / "diary.parquet")
    return host.directory / "diary.parquet"


@pytest.mark.parametrize(
    ("column", "value", "message"),
    [
        ("time_drive", 0.5, r"0.5 is not permitted .* \(1 to 3000 minutes\).*\[units\]"),
        ("time_transit", -99, r'missing = { "time_transit" = \[-99\] }'),
        ("rain", 2, r"2 is not permitted .* \(0 or 1\)"),
        ("purpose", "commute", r"'commute' is not permitted .* \(work, leisure, 18-24\)"),
        ("choice", "bus", r"unknown mode 'bus' .expected one of drive, transit, cycle"),
        ("time_drive", 999, "999 looks like a missing-value code"),
        ("time_drive", 2500, "2500 is out of proportion"),
    ],
)
def test_errors_name_file_row_column_and_remedy(host, trips, column, value, message):
    trips.loc[0, column] = value
    with pytest.raises(InputError, match=f"diary0.csv, row 2, column {column}: .*{message}"):
        import_trips(host, trips, 'unknown_modes = "keep"')
    assert not host.store.read_import_counter()


def test_declared_codes_labels_and_absent_columns_are_accepted(host, trips):
    trips.loc[0, ["income", "time_transit", "purpose"]] = [-9, 99999, "18-24"]
    trips.loc[1, "income"] = None
    summary = import_trips(host, trips.drop(columns="rain"))
    assert (summary.trip_count, summary.absent_columns) == (300, ["rain"])
    assert describe_violations(host.store.load_snapshot().diaries, DICTIONARY) == []


def test_column_declared_per_resident_must_not_vary_within_a_diary(host, trips):
    column = ColumnDefinition("weight", missing_values=(-1,), per_resident=True)
    dictionary = replace(DICTIONARY, columns=(*DICTIONARY.columns, column))
    trips["weight"] = 1.5 + (trips.resident_id == "r002")
    trips.loc[:2, "weight"] = [np.nan, -1, 1.5001]
    import_trips(host, trips[:250], dictionary=dictionary)
    trips.loc[250:, "weight"] = 3
    with pytest.raises(InputError, match=r"1.5 in the store and 3 in \S*diary0.csv, row 2, but"):
        import_trips(host, trips[250:], APPEND, dictionary=dictionary)
    import_trips(host, trips[250:], APPEND, dictionary=None)
    [violation] = describe_violations(host.store.load_snapshot().diaries, dictionary)
    assert "differs between the trips of 1 diaries" in violation
    import_trips(host, trips[:100], MERGE, dictionary=dictionary)


def test_small_negative_number_is_no_code_if_the_dictionary_permits_lower_values(host, trips):
    column = ColumnDefinition("temperature", minimum=-30)
    trips["temperature"] = np.arange(300) % 25 - 2
    import_trips(host, trips, dictionary=replace(DICTIONARY, columns=(*DICTIONARY.columns, column)))
    with pytest.raises(InputError, match="-2 looks like a missing-value code"):
        import_trips(host, trips, 'unknown_modes = "keep"', dictionary=None)


def test_chosen_mode_must_have_a_path(host, trips):
    trips.loc[0, ["choice", "time_transit"]] = ["transit", 99999]
    with pytest.raises(InputError, match="row 2, column time_transit: transit is chosen"):
        import_trips(host, trips)


def test_unknown_column_gets_the_nearest_name(host, trips):
    with pytest.raises(InputError, match=r"no column 'rainy' .did you mean 'rain'"):
        import_trips(host, trips.rename(columns={"rain": "rainy"}))


@pytest.mark.parametrize("unit", ['"seconds"', '"s to min"', "0.016666666666666666"])
def test_seconds_within_range_fail_the_median_until_converted(host, trips, unit):
    in_seconds = trips.assign(time_drive=trips.time_drive * 60)
    with pytest.raises(InputError, match=r"time_drive: the median .* 5 to 60 minutes.*\[units\]"):
        import_trips(host, in_seconds)
    import_trips(host, in_seconds, f"units.time_drive = {unit}")
    assert host.read_column("time_drive") == pytest.approx(list(trips.time_drive))


def test_conversion_keeps_codes_and_needs_a_target(host, trips):
    trips.loc[0, "time_transit"] = 99999
    import_trips(host, trips, 'units.time_transit = "seconds"')
    assert host.read_column("time_transit")[0] == 99999
    with pytest.raises(InputError, match="cannot convert 'miles' to 'minutes'"):
        import_trips(host, trips, 'units.time_transit = "miles"')


def test_long_file_errors_name_the_row_of_the_mode(host):
    text = "resident_id,trip_id,mode,chosen,time\nr001,1,drive,1,600\nr001,1,transit,0,900\n"
    mapping = 'modes = {drive = [], transit = []}\nlong = {mode = "mode", chosen = "chosen"}\n'
    with pytest.raises(InputError, match="row 3, column time: 900 is not permitted"):
        host.import_files(text, mapping=mapping, dictionary=DICTIONARY)
    host.import_files(text, mapping=mapping + 'units.time = "s"', dictionary=DICTIONARY)
    assert host.read_column("time_transit") == [15]
    with pytest.raises(InputError, match=r"row 4.*transit is unavailable"):
        host.import_files(
            text + "r001,2,drive,1,60\n",
            mapping=mapping + 'units.time = "s"',
            dictionary=DICTIONARY,
        )


@pytest.mark.parametrize("code", [-1, -9, -99, 99, 9999, 999.9])
def test_suggested_mapping_declares_an_undeclared_code(host, trips, code):
    trips.loc[::10, "time_transit"] = code
    with pytest.raises(InputError, match=f"row 2, column time_transit: {code} looks") as error:
        import_trips(host, trips, dictionary=None)
    import_trips(host, trips, str(error.value).split("mapping file: ")[1], dictionary=None)
    assert host.read_column("time_transit").count(None) == 30


def test_code_inside_the_range_is_found_as_a_spike(host, trips):
    trips["minutes"] = np.random.default_rng(1).lognormal(3, 0.8, len(trips)).round()
    trips.loc[::10, "minutes"] = 99
    with pytest.raises(InputError, match="column minutes: 99 looks"):
        import_trips(host, trips, dictionary=None)
    assert import_trips(host, trips, 'verified = ["minutes"]', None).trip_count == 300


def test_legitimate_columns_are_not_questioned(host, trips):
    generator = np.random.default_rng(1)
    trips = trips.assign(
        effect=generator.integers(-1, 2, 300),
        celsius=generator.normal(5, 9, 300).round(),
        age=generator.integers(16, 100, 300),
        seats_available=generator.integers(0, 60, 300),
        price=generator.choice([59, 79, 99], 300),
        distance=generator.lognormal(1, 1.5, 300),
    )
    assert import_trips(host, trips, dictionary=None).trip_count == 300


def test_indicator_coded_as_one_and_two_is_refused_until_recoded(host, trips):
    miscoded = trips.assign(available_drive=2 - trips.available_drive)
    with pytest.raises(InputError, match=r"column available_drive: .* 0 or 1, but .* holds 2"):
        import_trips(host, miscoded, dictionary=None)
    import_trips(host, miscoded, "labels.available_drive = { 0 = 2 }")
    assert host.read_column("available_drive") == list(trips.available_drive)


def test_stored_trips_do_not_block_an_import_under_a_new_dictionary(host, trips):
    import_trips(host, trips.assign(income=12), dictionary=None)
    assert import_trips(host, trips, APPEND).trip_count == 600
    [violation] = describe_violations(host.store.load_snapshot().diaries, DICTIONARY)
    assert "income is outside its permitted values (0 to 10) in 300 of 600 trips" in violation


def test_declaring_a_code_later_stores_no_trip_twice(host, trips):
    trips.loc[::10, "time_cycle"] = -1
    import_trips(host, trips, 'verified = ["time_cycle"]')
    assert import_trips(host, trips, MERGE + "missing.time_cycle = [-1]").trip_count == 300


def test_float32_parquet_equals_its_csv(host):
    trips = pd.DataFrame({"resident_id": "r001", "choice": "walk", "cost": [2.1, -9.9, 1 / 3]})
    mapping = 'missing_values = [-9.9]\noptional = ["cost"]'
    path = write_parquet(host, trips.astype({"cost": "float32"}))
    host.import_files(path, mapping=mapping)
    assert host.read_column("cost") == [2.1, None, 0.33333334]
    assert import_trips(host, trips, MERGE + mapping, None).new_trip_count == 0


def test_widening_agrees_with_the_shortest_decimal_form():
    generator = np.random.default_rng(0)
    decimals = generator.integers(10**7, size=50_000) / 10.0 ** generator.integers(12, size=50_000)
    patterns = generator.integers(2**32, size=50_000, dtype=np.uint32).view(np.float32)
    values = np.concatenate([decimals, patterns[np.isfinite(patterns)], [0, np.nan]], dtype="f4")
    np.testing.assert_array_equal(widen_floats(values), [float(str(value)) for value in values])


@pytest.mark.parametrize("unit", ["ms", "us", "ns"])
def test_parquet_duration_is_seconds_or_the_unit_of_the_dictionary(host, unit):
    durations = pa.array([datetime.timedelta(seconds=750.6), None], pa.duration(unit)).to_pandas()
    trips = pd.DataFrame({"resident_id": "r001", "choice": "cycle", "time_cycle": durations})
    path, mapping = write_parquet(host, trips), 'optional = ["time_cycle"]'
    host.import_files(path, mapping=mapping)
    assert host.read_column("time_cycle") == [750.6, None]
    host.import_files(path, mapping=mapping, dictionary=DICTIONARY, replace_trips=True)
    assert host.read_column("time_cycle") == [12.51, None]


@pytest.mark.parametrize(
    "text", ["2026/03/02", "2026.3.2", "2 Mar 2026", "02-MAR-2026 00:00", '"March 2, 2026"']
)
def test_unambiguous_dates_are_read(host, text):
    host.import_files(f"resident_id,choice,date\nr001,walk,{text}\n")
    assert host.read_column("date") == ["2026-03-02T00:00:00+00:00"]
