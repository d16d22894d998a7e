"""The exported specification, evaluated as ActivitySim does, gives the model's probabilities."""

import json

import numpy as np
import pandas as pd
import pytest
from scipy.special import softmax

from benchmarks.accuracy.activitysim_export import create_case, create_result
from choiceledger import predict_on
from choiceledger.client.errors import JobError
from choiceledger.client.reporting.output_files import OutputError
from choiceledger.dictionary.files import create_dictionary
from choiceledger.importer.plain_tables import read_parameter_table
from tests.client import documents


@np.errstate(all="ignore")
def compute_utilities(directory, trips):
    specification = pd.read_csv(directory / "modes.csv", comment="#", dtype=str).fillna("0")
    table = pd.read_csv(directory / "modes_coefficients.csv", comment="#", index_col=0)
    factors = specification.iloc[:, 3:].map(lambda x: eval(str(x), {}, table.value.to_dict()))
    values = [
        eval(x[1:], {"np": np, "df": trips}) + np.zeros(len(trips))
        for x in specification.Expression
    ]
    return np.transpose(values) @ factors.to_numpy(float)


def test_specification_of_32_alternatives_gives_the_probabilities(tmp_path):
    text, dictionary, values, trips = create_case(32, False, 0)
    result = create_result(text, dictionary, values)
    result.export_activitysim(tmp_path / "modes.csv")
    expected = predict_on(result.to_given_model(), trips, dictionary=dictionary).probabilities
    actual = softmax(compute_utilities(tmp_path, trips), axis=1)
    np.testing.assert_allclose(actual, expected, atol=1e-7)
    assert read_parameter_table(tmp_path / "modes_covariance.csv")["power"]["power"] == 1e-4


LABELLED_COLUMNS = {
    "purpose": {"labels": ["Work", "Shop #1"]},
    "cars": {"labels": ["0", "1", "3+"]},
    "size": {"labels": ["1", "2", "5"]},
    "licence": {"labels": ["Yes", "No"]},
    "rain": {"type": "indicator"},
    "area": {"type": "text"},
    "zone": {},
}
CHOOSERS = pd.DataFrame(
    {
        "purpose": ["Work", "Shop #1", "Work"],
        "cars": ["0", "1", "3+"],
        "size": [1, 2, 5],
        "licence": ["Yes", "No", "No"],
        "rain": [True, False, True],
        "area": ["North", "south", "7"],
        "zone": [-1, 7, 8],
    }
)


@pytest.mark.parametrize("is_categorical", [False, True])
@pytest.mark.parametrize(
    ("term", "expected"),
    [
        ("purpose == 'work'", [1, 0, 1]),
        ("purpose not in ('SHOP #1')", [1, 0, 1]),
        ("cars == '1'", [0, 1, 0]),
        ("cars != 0", [0, 1, 1]),
        ("cars in (0, '3+')", [1, 0, 1]),
        ("size == '2'", [0, 1, 0]),
        ("size * (size > 1)", [0, 2, 5]),
        ("licence", [1, 0, 0]),
        ("licence == 'true'", [1, 0, 0]),
        ("rain == 'yes'", [1, 0, 1]),
        ("area in ('north', 7)", [1, 0, 1]),
        ("zone in (-1, 8)", [1, 0, 1]),
    ],
)
def test_labels_match_in_every_spelling_that_a_model_accepts(
    tmp_path, term, expected, is_categorical
):
    text = f"""choice = "choice"
        parameters.b = {{}}
        alternatives = {{ drive.utility = "b * ({term})", bus.utility = "0" }}"""
    dictionary = create_dictionary({"modes": {"drive": {}, "bus": {}}, "columns": LABELLED_COLUMNS})
    create_result(text, dictionary, [1.0]).export_activitysim(tmp_path / "modes.csv")
    names = ["purpose", "cars", "size", "licence", "area"] * is_categorical
    choosers = CHOOSERS.astype(dict.fromkeys(names, "category"))
    assert compute_utilities(tmp_path, choosers)[:, 0].tolist() == expected


def test_settings_name_the_files_and_hold_the_nests(tmp_path):
    result = create_result(*create_case(8, True, 0)[:3])
    paths = result.export_activitysim(tmp_path / "modes.csv", segments=["work", "other"])
    settings, nests = (tmp_path / "modes.yaml").read_text().split("NESTS:")
    assert 'LOGIT_TYPE: "NL"' in settings
    assert all(f'"{path.name}"' in settings for path in paths[:3])
    assert json.loads(nests)["alternatives"][-1]["coefficient"] == "outer"
    template = pd.read_csv(paths[2], comment="#", index_col=0)
    assert [*template.columns] == ["work", "other"] and "inner" in template.index
    (tmp_path / "modes.yaml").write_text("SPEC: own.csv")
    with pytest.raises(OutputError):
        result.export_activitysim(tmp_path / "modes.csv")
    with pytest.raises(JobError, match=r"ends with \.csv"):
        result.export_activitysim(tmp_path / "modes")


def test_random_coefficient_is_a_column_of_the_choosers(tmp_path):
    result = documents.create_result([0.2, -2, 1, -1], [0.1] * 4, b_time=documents.NORMAL)
    paths = result.export_activitysim(tmp_path / "modes.csv")
    assert paths[-1].name == "modes_annotate_persons.csv"
    assert "df['b_time'] * " in paths[0].read_text()
