import csv
import io
import json

import numpy as np
import pandas as pd
import pytest

from choiceledger.client.errors import JobError
from choiceledger.client.reporting.model_tables import ModelTable
from choiceledger.client.reporting.output_files import OutputError
from choiceledger.client.results import FitResult
from tests.client.documents import (
    CORRELATED_MOMENTS,
    LOGNORMAL,
    NORMAL,
    create_correlated_result,
    create_details,
    create_model_text,
    create_result,
)


def read_coefficients(path):
    """Read the file with the arguments that ActivitySim uses."""
    return pd.read_csv(path, comment="#", index_col="coefficient_name")


def create_table(label="plain"):
    plain = create_result([0.1, -2.123456, -1], [0.1, 0.2, 0.05])
    mixed = create_result([0.2, -2, 1, -1], [0.1] * 4, b_time=NORMAL, job_id="mixed")
    return ModelTable({label: plain, "no cost": plain.restrict(drop="b_cost"), "mixed": mixed})


def test_coefficient_file_summarizes_random_coefficients_and_marks_fixed_ones(tmp_path):
    path = tmp_path / "coefficients.csv"
    fit = create_result([0.1, -1, 0.5], [0.1] * 3, b_time=LOGNORMAL, b_cost="{ fixed = -2 }")
    fit.export_coefficients(path, statistic="mean")
    table = read_coefficients(path)
    assert list(table.index) == ["asc", "b_time", "b_time_mu", "b_time_sigma", "b_cost"]
    assert list(table.value) == pytest.approx([0.1, -np.exp(-0.875), -1, 0.5, -2])
    assert "".join(table.constrain) == "FFFFT"
    fit.restrict(drop="asc").export_coefficients(path, statistic="median")
    table = read_coefficients(path)
    assert list(table.loc["asc"]) == [0, "T"]
    assert table.value["b_time"] == pytest.approx(-np.exp(-1))


class PersonStreams:
    """ActivitySim's generator: each call seeds a person's stream again, and skips the offset."""

    def __init__(self, person_count):
        self._uniforms, self._offset = np.random.default_rng(0).random((person_count, 32)), 0

    def random_for_df(self, df):
        self._offset += 1
        return self._uniforms[:, [self._offset - 1]]

    def normal_for_df(self, df):
        """NumPy's polar method reads pairs of uniform numbers until one is in the unit circle."""
        pairs = 2 * self._uniforms[:, self._offset :][:, :24].reshape(-1, 12, 2) - 1
        self._offset += 1
        radii = np.square(pairs).sum(axis=2)
        index = np.arange(len(radii)), np.argmax(radii < 1, axis=1)
        return pairs[..., 1][index] * np.sqrt(-2 * np.log(radii[index]) / radii[index])


def evaluate_annotations(path, person_count):
    scope = {"np": np, "df": None, "rng": PersonStreams(person_count)}
    for row in pd.read_csv(path, comment="#").itertuples():
        scope[row.Target] = eval(row.Expression, scope)
    return scope


def test_independent_coefficients_are_drawn_independently(tmp_path):
    text = create_model_text(NORMAL, NORMAL).replace("asc = {}", f"asc = {NORMAL}")
    fit = FitResult(create_details(text, [0, 1] * 3, [0.1] * 6))
    scope = evaluate_annotations(fit.export_coefficients(tmp_path / "modes.csv")[1], 100_000)
    draws = [scope[name] for name in ("asc", "b_time", "b_cost")]
    assert np.cov(draws) == pytest.approx(np.eye(3), abs=0.02)


def test_refused_export_changes_no_file(tmp_path):
    path = tmp_path / "modes.csv"
    create_result([0, -2, -1], [0.1] * 3).export_coefficients(path)
    (tmp_path / "modes_annotate_persons.csv").write_text("mine")
    expected = {each: each.read_text() for each in tmp_path.iterdir()}
    with pytest.raises(OutputError):
        create_correlated_result().export_coefficients(path)
    assert {each: each.read_text() for each in tmp_path.iterdir()} == expected


@pytest.mark.parametrize(
    "content",
    ["parameter,published estimate,source\nb_time,-1,survey\n", "Parameter  Estimate\nasc  1\n"],
)
def test_table_does_not_replace_a_file_with_a_similar_header(tmp_path, content):
    (path := tmp_path / "table.csv").write_text(content)
    with pytest.raises(OutputError):
        create_table().write_file(path)
    assert path.read_text() == content


def test_exported_nests_and_modes_have_distinct_names(tmp_path):
    text = """
        choice = "choice"
        parameters = { b_time = {}, theta = {} }
        alternatives.root.utility = "b_time * time_drive"
        alternatives.bus.utility = "b_time * time_bus"
        alternatives.rail.utility = "b_time * time_rail"
        nests.bus = { parameter = "theta", alternatives = ["bus", "rail"] }
    """
    fit = FitResult(create_details(text, [-1, 0.6], [0.1, 0.1]))
    _, nest_path = fit.export_coefficients(tmp_path / "modes.csv")
    root = json.loads(nest_path.read_text().partition("NESTS:")[2])
    assert (root["name"], root["alternatives"][1]["name"]) == ("root_nest", "bus_nest")


def test_random_coefficients_are_drawn_for_each_person_and_have_no_single_value(tmp_path):
    path, annotation_path = create_correlated_result().export_coefficients(tmp_path / "modes.csv")
    assert not {"b_time", "b_cost"} & set(read_coefficients(path).index)
    scope = evaluate_annotations(annotation_path, 200_000)
    normals = np.log([-scope["b_time"], -scope["b_cost"]])
    assert normals.mean(axis=1) == pytest.approx(CORRELATED_MOMENTS[0], abs=0.01)
    assert np.cov(normals) == pytest.approx(np.array(CORRELATED_MOMENTS[1]), abs=0.01)


def test_nests_are_exported_as_activitysim_settings(tmp_path):
    text = """
        choice = "choice"
        parameters = { b_time = {}, theta = {} }
        alternatives.drive.utility = "b_time * time_drive"
        alternatives.bus.utility = "b_time * time_bus"
        alternatives.rail.utility = "b_time * time_rail"
        nests.transit = { parameter = "theta", alternatives = ["bus", "rail"] }
    """
    fit = FitResult(create_details(text, [-1, 0.6], [0.1, 0.1]))
    path, nest_path = fit.export_coefficients(tmp_path / "modes.csv")
    assert read_coefficients(path).value["theta"] == 0.6
    nest = {"name": "transit", "coefficient": "theta", "alternatives": ["bus", "rail"]}
    expected = {"name": "root", "coefficient": 1, "alternatives": ["drive", nest]}
    assert json.loads(nest_path.read_text().partition("NESTS:")[2]) == expected
    plain = FitResult(
        create_details(text.partition("nests")[0].replace(", theta = {}", ""), [-1], [0.1])
    )
    assert plain.export_coefficients(path) == list(tmp_path.iterdir()) == [path]


def test_coefficient_file_needs_every_value(tmp_path):
    fit = create_result([9, -2, -1], [None, 0.2, 0.1], converged=False, partly_converged=True)
    with pytest.raises(JobError, match="asc is undetermined"):
        fit.export_coefficients(tmp_path / "coefficients.csv")
    assert not list(tmp_path.iterdir())


def test_existing_coefficient_file_of_a_regional_model_is_kept(tmp_path):
    path, content = tmp_path / "coefficients.csv", "coefficient_name,value,constrain\ncoef,1,T\n"
    path.write_text(content)
    with pytest.raises(OutputError, match="is not a coefficient file that choiceledger wrote"):
        create_result([0, -2, -1], [0.1] * 3).export_coefficients(path)
    with pytest.raises(OutputError, match="is not a table"):
        create_table().write_file(path)
    assert path.read_text() == content


def test_text_table_has_every_parameter_and_flags_an_inaccurate_model():
    rows = {line.split("  ")[0]: line.split() for line in create_table().to_text().splitlines()}
    assert rows["b_time.sd"] == ["b_time.sd", "1.000", "(0.100)"]
    assert rows["b_cost"][3:5] == ["0", "(fixed)"]
    assert rows["Verdict"] == ["Verdict", "converged", "INACCURATE", "converged"]
    assert create_table().to_dataframe().loc["b_time.sd", ("mixed", "estimate")] == 1


@pytest.mark.parametrize("label", ['=HYPERLINK("x", "y")', "+1", "-rain", " @x"])
def test_csv_table_has_exact_numbers_and_no_formula(label):
    header, _, time_row, *_ = csv.reader(io.StringIO(create_table(label).to_csv()))
    assert header[1] == f"'{label} estimate"
    assert time_row[:3] == ["b_time", "-2.123456", "0.2"]


def test_latex_table_keeps_a_label_as_text():
    latex = create_table(r"\input{x} 5% & $_").to_latex()
    assert r"\textbackslash{}input\{x\} 5\% \& \$\_ & no cost & mixed \\" in latex
    assert r"b\_time & $-$2.123 & $-$2.123 &  \\" in latex
    with pytest.raises(JobError, match="unprintable"):
        create_table("a\nb")


@pytest.mark.parametrize("name", ["table.txt", "table.CSV", "table.tex"])
def test_table_file_replaces_an_earlier_table(tmp_path, name):
    for label in ("Zürich, first", "second"):
        create_table(label).write_file(tmp_path / name)
    text = (tmp_path / name).read_text()
    assert "second" in text
    assert ("second estimate," in text, "tabular" in text) == ("CSV" in name, "tex" in name)
