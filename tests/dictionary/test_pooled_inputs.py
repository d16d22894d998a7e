import numpy as np
import pytest
from msgspec.structs import replace

from choiceledger.dictionary.files import format_dictionary
from choiceledger.dictionary.models import check_expression
from choiceledger.errors import ChoiceLedgerError
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.importer.pooled_inputs import read_pooled_inputs
from choiceledger.importer.settings import create_settings
from choiceledger.importer.tables import profile_file, read_table
from choiceledger.importer.validation.drafting import draft_dictionary
from choiceledger.model.expressions import parse_data_expression
from tests.dictionary.samples import DICTIONARY_TEXT, MODEL_TEXT, TRUE_VALUES, generate_trips

FILE_COUNT = 5


@pytest.fixture
def trips():
    return generate_trips(np.arange(1500), 4)


def write_files(directory, trips):
    for index, rows in trips.groupby(trips.resident_id % FILE_COUNT):
        rows.to_csv(directory / f"node-{index}.csv", index=False)
    return sorted(directory.glob("*.csv"))


@pytest.mark.parametrize(
    ("has_all_diaries", "expected"), [(False, ["hh_weight"]), (True, ["hh_weight", "salary"])]
)
def test_draft_declares_columns_that_are_constant_in_every_diary(
    tmp_path, trips, has_all_diaries, expected
):
    for name in "hh_weight", "salary", "trip_weight":
        trips[name] = 1.5 + trips.resident_id % 7
    trips.loc[17, "trip_weight"] *= 2
    profiles = [profile_file(create_settings(None), path) for path in write_files(tmp_path, trips)]
    columns = draft_dictionary(profiles, (), has_all_diaries).columns
    assert [column.name for column in columns if column.per_resident] == expected


@pytest.mark.parametrize(
    ("labels", "extra_name", "expected_codes"),
    [
        ([-1, 0, 1, 2], "size", (-1,)),
        ([99, 1, 2, 3], "size", (99,)),
        ([0, 1, 2, 3], "size", (0,)),
        ([0, 1, 2, 3], "walk_tt", ()),
        ([4, 1, 2, 3], "size", ()),
        ([-1, 0, 1, 1], "size", ()),
    ],
)
def test_draft_tells_a_code_for_no_answer_from_a_mode(tmp_path, labels, extra_name, expected_codes):
    names = [f"{mode}_{name}" for mode in ("bus", "car", "rail") for name in ("av", "tt")]
    rows = [f"{row},{labels[row and 1 + row % 3]}{',1' * 7}" for row in range(300)]
    path = tmp_path / "survey.csv"
    path.write_text("\n".join([",".join(["resident_id", "choice", *names, extra_name]), *rows]))
    dictionary = draft_dictionary([profile_file(create_settings(None), path)], ())
    assert dictionary.find_column("choice").missing_values == expected_codes
    assert len(dictionary.modes) == len(set(labels)) - len(expected_codes)
    table = read_table(create_settings(None, dictionary), [path])
    assert table.diaries.trip_count == 300 - len(expected_codes)
    check_expression(parse_data_expression(f"choice != {labels[0]}", ()), dictionary)


def test_availability_and_no_path_codes_apply_to_a_fit(tmp_path, trips):
    # Dropping the choosers of transit leaves the logit's shares among the other modes.
    has_path = np.arange(len(trips)) % 4 > 0
    trips = trips.assign(time_transit=trips.time_transit.where(has_path, 99999))
    paths = write_files(tmp_path, trips[has_path | (trips.choice != "transit")])
    inputs = read_pooled_inputs(MODEL_TEXT, paths)
    result = fit_pooled(inputs.models[0], inputs.diaries)
    assert not result.dropped_counts
    assert (abs(result.estimates - list(TRUE_VALUES.values())) < 3 * result.standard_errors).all()


@pytest.mark.parametrize(
    ("column", "change_values", "message"),
    [
        ("time_cycle", lambda values: values * 60, r"not permitted .*\[units\]"),
        ("time_cycle", lambda values: values / 60, r"the median is about 0.4.*\[units\]"),
        ("choice", lambda values: values.replace("transit", "bus"), "unknown mode 'bus'"),
        ("purpose", lambda values: values.replace("work", "commute"), "'commute' is not"),
        ("rain", lambda values: 2 - values, r"2 is not permitted .* \(0 or 1\)"),
    ],
)
def test_file_that_disagrees_with_most_is_named(tmp_path, trips, column, change_values, message):
    is_changed = trips.resident_id % FILE_COUNT == 3
    trips[column] = trips[column].mask(is_changed, change_values(trips[column]))
    model_text = f"filter = \"rain or purpose == 'work'\"{MODEL_TEXT}"
    with pytest.raises(
        ChoiceLedgerError, match=rf"node-3.csv, row \d+, column {column}.*{message}"
    ):
        read_pooled_inputs(model_text, write_files(tmp_path, trips))


def test_availability_under_another_name_than_the_mode_is_not_ignored(tmp_path, trips):
    trips = trips.rename(columns={"time_drive": "CAR_TT", "available_drive": "CAR_AV"})
    with pytest.raises(ChoiceLedgerError, match='add available = "CAR_AV"'):
        read_pooled_inputs(MODEL_TEXT.replace("time_drive", "CAR_TT"), write_files(tmp_path, trips))


def test_skipped_trips_are_counted_and_unread_columns_are_not_checked(tmp_path, trips):
    trips.loc[:6, ["choice", "income"]] = ["taxi", -1]
    (tmp_path / "mapping.toml").write_text('unknown_modes = "skip"')
    (tmp_path / "dictionary.toml").write_text(DICTIONARY_TEXT)
    paths = write_files(tmp_path, trips.assign(rain=7, other=1))
    inputs = read_pooled_inputs(
        MODEL_TEXT, paths, tmp_path / "mapping.toml", tmp_path / "dictionary.toml"
    )
    assert inputs.dropped_counts == {"unknown mode 'taxi'": 7}
    assert inputs.diaries.trip_count == len(trips) - 7


def test_files_that_share_residents_count_each_trip_once(tmp_path, trips):
    trips[:10].to_csv(tmp_path / "repeated.csv", index=False)
    (tmp_path / "empty.csv").touch()
    paths, mapping_path = write_files(tmp_path, trips[2:]), tmp_path / "mapping.toml"
    with pytest.raises(ChoiceLedgerError, match="set merge = true in the mapping file"):
        read_pooled_inputs(MODEL_TEXT, paths)
    mapping_path.write_text('verified = ["repeated.csv"]')
    diaries = read_pooled_inputs(MODEL_TEXT, paths, mapping_path).diaries
    assert (diaries.resident_count, diaries.trip_count) == (1500, len(trips))


@pytest.mark.parametrize("variation", [0, 0.2])
@pytest.mark.parametrize("node_values", [[-1.5, -0.7, 0.01, 0.8, 1.5], [12, 150, 900, 4000, 31000]])
def test_draft_accepts_a_covariate_that_differs_by_node(tmp_path, trips, node_values, variation):
    factors = 1 + variation * np.random.default_rng(0).random(len(trips))
    trips["density"] = np.take(node_values, trips.resident_id % FILE_COUNT) * factors
    inputs = read_pooled_inputs(
        f'filter = "density < 1e9"{MODEL_TEXT}', write_files(tmp_path, trips)
    )
    assert np.sort(inputs.diaries.columns["density"]) == pytest.approx(np.sort(trips.density))


def test_draft_declares_codes_and_keeps_rare_and_local_labels(tmp_path, trips):
    trips.loc[::50, "income"] = -9
    trips.loc[0, "purpose"] = "funeral"
    trips["area"] = 1 + trips.resident_id % 3
    trips["district"] = "d" + (trips.resident_id % FILE_COUNT).astype(str)
    profiles = [profile_file(create_settings(None), path) for path in write_files(tmp_path, trips)]
    find_column = draft_dictionary(profiles, ()).find_column
    assert (find_column("income").missing_values, find_column("income").minimum) == ((-9,), 0)
    assert find_column("purpose").labels == ("funeral", "leisure", "work")
    assert len(find_column("district").labels) == FILE_COUNT
    assert find_column("rain").type == "indicator"
    assert (find_column("area").integer, find_column("time_drive").integer) == (True, False)
    assert 45 <= find_column("time_drive").maximum <= 90


def test_draft_notices_one_file_in_miles(tmp_path, trips):
    trips["distance"] = np.random.default_rng(0).lognormal(1, 0.8, len(trips))
    trips.loc[trips.resident_id % FILE_COUNT == 0, "distance"] /= 1.609
    with pytest.raises(ChoiceLedgerError, match="distance"):
        read_pooled_inputs(f'filter = "distance < 1e9"{MODEL_TEXT}', write_files(tmp_path, trips))


@pytest.mark.parametrize("scales", [[1.609, 1, 1, 1, 1], [1, 1.3, 1.609, 2.2, 3]])
def test_draft_tells_longer_trips_from_another_unit(tmp_path, trips, scales):
    trips["time_cycle"] *= np.take(scales, trips.resident_id % FILE_COUNT)
    trips["distance"] = trips.time_cycle / 4
    model_text = f'filter = "distance < 1e9"{MODEL_TEXT}'
    assert read_pooled_inputs(model_text, write_files(tmp_path, trips)).diaries.trip_count == 6000
    trips.loc[trips.resident_id % FILE_COUNT == 2, "distance"] /= 1.609
    paths = write_files(tmp_path, trips)
    with pytest.raises(ChoiceLedgerError, match=r"node-2\.csv, column distance: .* as miles do"):
        read_pooled_inputs(model_text, paths)
    (tmp_path / "mapping.toml").write_text('verified = ["distance"]')
    read_pooled_inputs(model_text, paths, tmp_path / "mapping.toml")


def test_declared_median_range_notices_a_unit_that_all_files_share(tmp_path, trips):
    pilot_profile = profile_file(create_settings(None), write_files(tmp_path, trips)[0])
    dictionary = draft_dictionary([pilot_profile], ())
    columns = tuple(replace(each, maximum=None) for each in dictionary.columns)
    (path := tmp_path / "dictionary.toml").write_text(
        format_dictionary(replace(dictionary, columns=columns))
    )
    read_pooled_inputs(MODEL_TEXT, write_files(tmp_path, trips), dictionary_path=path)
    trips["time_cycle"] *= 60
    with pytest.raises(ChoiceLedgerError, match=r"time_cycle.*median"):
        read_pooled_inputs(MODEL_TEXT, write_files(tmp_path, trips), dictionary_path=path)


@pytest.mark.parametrize(
    ("row_count", "message"), [(0, "hold no usable trip"), (None, "purpose is empty in every")]
)
def test_diary_without_values_is_not_reported_as_numbers(tmp_path, trips, row_count, message):
    trips.assign(purpose="")[:row_count].to_csv(path := tmp_path / "diary.csv", index=False)
    with pytest.raises(ChoiceLedgerError, match=message):
        read_pooled_inputs(f"filter = \"purpose == 'work'\"\n{MODEL_TEXT}", [path])


def test_draft_shows_an_extreme_value_to_one_significant_digit(tmp_path, trips):
    def draft_maximum(value):
        trips.loc[7, "time_cycle"] = value
        paths = write_files(tmp_path, trips)
        profiles = [profile_file(create_settings(None), path) for path in paths]
        return draft_dictionary(profiles, (), True).find_column("time_cycle").maximum

    assert draft_maximum(90) == draft_maximum(120) == 200


@pytest.mark.parametrize(("resident_count", "expected"), [(4, ()), (5, ("dialysis", "work"))])
def test_draft_shows_a_label_only_from_five_residents(tmp_path, trips, resident_count, expected):
    is_rare = trips.resident_id.isin(trips.resident_id.unique()[:resident_count])
    trips["purpose"] = is_rare.map({True: "dialysis", False: "work"})
    trips.to_csv(path := tmp_path / "diary.csv", index=False)
    dictionary = draft_dictionary([profile_file(create_settings(None), path)], (), True)
    assert dictionary.find_column("purpose").labels == expected


def test_draft_does_not_show_one_residents_label(tmp_path, trips):
    trips["clinic"] = np.where(trips.resident_id == 7, "dialysis", "none")
    profiles = [profile_file(create_settings(None), path) for path in write_files(tmp_path, trips)]
    dictionary = draft_dictionary(profiles, (), True)
    assert "dialysis" not in dictionary.find_column("clinic").labels
    assert dictionary.find_column("purpose").labels == ("leisure", "work")


def test_files_that_reuse_identifiers_are_refused_and_corrections_are_counted(tmp_path, trips):
    trips["trip_id"] = range(len(trips))
    paths = [tmp_path / "first.csv", tmp_path / "second.csv"]
    trips.to_csv(paths[0], index=False)
    trips.assign(time_drive=trips.time_drive + 1).to_csv(paths[1], index=False)
    with pytest.raises(ChoiceLedgerError, match=r"(?s)batch_per_file = true.*merge = true"):
        read_pooled_inputs(MODEL_TEXT, paths)
    (mapping_path := tmp_path / "mapping.toml").write_text("batch_per_file = true")
    assert read_pooled_inputs(MODEL_TEXT, paths, mapping_path).diaries.trip_count == 2 * len(trips)
    trips[:2].assign(time_drive=trips.time_drive + 1).to_csv(paths[1], index=False)
    for text in ("merge = true", "batch_per_file = true\nglobal_trip_ids = true"):
        mapping_path.write_text(text)
        inputs = read_pooled_inputs(MODEL_TEXT, paths, mapping_path)
        assert inputs.dropped_counts == {"corrected by a later file": 2}
        assert inputs.diaries.trip_count == len(trips)
