import csv
import io
import json
from types import SimpleNamespace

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


def test_random_coefficients_are_drawn_for_each_person_and_have_no_single_value(tmp_path):
    path, annotation_path = create_correlated_result().export_coefficients(tmp_path / "modes.csv")
    assert not {"b_time", "b_cost"} & set(read_coefficients(path).index)
    generator = np.random.default_rng(0)
    scope = {
        "np": np,
        "df": 200_000,
        "rng": SimpleNamespace(normal_for_df=generator.standard_normal),
    }
    for row in pd.read_csv(annotation_path, comment="#").itertuples():
        scope[row.Target] = eval(row.Expression, scope)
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
