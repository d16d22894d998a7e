import base64
import math
from html.parser import HTMLParser

import msgspec
import pytest

from choiceledger.api.jobs import Statistic, StepSummary
from choiceledger.client.reporting import plots
from choiceledger.client.reporting.output_files import OutputError
from choiceledger.client.reporting.report import Section, render_report, write_report
from choiceledger.client.reporting.values_of_time import create_ratio_tables, find_values_of_time
from choiceledger.dictionary.records import ColumnDefinition, Dictionary
from choiceledger.model.specification import parse_model
from choiceledger.queries.results import ResultRow, ResultTable
from tests.client.documents import create_details, create_model_text
from tests.residents.conftest import browser as browser

MARKUP = '</title><script>alert("x")</script><img src=x>'


class ParsedPage(HTMLParser):
    def __init__(self, html):
        super().__init__()
        self.tags, self.uris, self.texts = [], [], []
        self.feed(html)

    def handle_starttag(self, tag, attrs):
        self.tags.append(tag)
        self.uris += [value for name, value in attrs if name in ("src", "href")]

    def handle_data(self, data):
        self.texts.append(data)


def list_plot_texts(uri):
    svg = base64.b64decode(uri.removeprefix("data:image/svg+xml;base64,"), validate=True)
    return ParsedPage(svg.decode()).texts


def create_steps(count):
    return [
        StepSummary(step, step, 1.0, True, 1 / step, 1000, 1030, step / count, [0.5, -2, 1 / step])
        for step in range(1, count + 1)
    ]


def test_report_is_self_contained_and_keeps_markup_as_text():
    details = create_details(
        f"{create_model_text()}# {MARKUP}",
        [0.5, -2, -1],
        [0.1, None, 0.1],
        name=MARKUP,
        purpose=MARKUP,
        warnings=(MARKUP,),
    )
    page = ParsedPage(render_report([Section(details, create_steps(3))]))
    assert not {"script", "link"} & set(page.tags)
    assert all("Step" in list_plot_texts(uri) for uri in page.uris)
    assert sum(MARKUP in text for text in page.texts) == 6
    assert page.tags.count("img") == 6
    assert "b_time (undetermined)" in page.texts


def test_report_of_a_job_without_steps_has_no_plots():
    details = create_details(
        create_model_text(), [0] * 3, [1] * 3, state="running", step=0, parameters={}
    )
    assert "img" not in ParsedPage(render_report([Section(details, create_steps(2))])).tags


def test_long_fit_has_logarithmic_axes_with_titles():
    details = create_details(create_model_text(), [0.5, -2, 0], [0.1, 0.1, 0.001], step=5000)
    page = ParsedPage(render_report([Section(details, create_steps(5000))]))
    texts = list_plot_texts(page.uris[-1])
    assert {"Step (logarithmic)", "Standard errors"} <= set(texts)
    assert [texts.count(tick) for tick in ("1", "10", "100")] == [2, 2, 2]
    assert {"1970-01-01 00:00 UTC", "researcher-0, university"} <= set(page.texts)


def test_analysis_report_names_its_fits_and_keeps_plot_labels_as_text():
    labels = ("<b>bus</b>", r"$\unknown$")
    rows = [ResultRow(f"share.{label}", (label,), 0.5, 0.1, 0.1, 0.3, 0.7) for label in labels]
    rows.append(ResultRow("share.rare", ("rare",), None, note="withheld"))
    options = {"kind": "compare", "parameters": {}, "tables": (ResultTable("T", ("mode",), rows),)}
    details = create_details(create_model_text(), [0] * 3, [1] * 3, **options)
    task = {"fits": [{"job_id": "small"}, {"job_id": "large"}]}
    page = ParsedPage(render_report([Section(msgspec.structs.replace(details, task=task))]))
    assert {"small", "large", "withheld"} <= set(page.texts)
    [uri] = page.uris
    assert {*labels, "rare (withheld)", "mode", "Value, with its 95% interval"} <= set(
        list_plot_texts(uri)
    )


def render_analysis(kind, labels):
    rows = [ResultRow(f"mean.x[{label}]", (label,), 0.5, 0.1, 0.3, 0.2, 1.4) for label in labels]
    options = {"kind": kind, "parameters": {}, "tables": (ResultTable("T", ("mode",), rows),)}
    details = create_details(create_model_text(), [0] * 3, [1] * 3, **options)
    return render_report([Section(details)])


@pytest.mark.parametrize(("kind", "expected"), [("tabulate", 1), ("predict", 1), ("screen", 0)])
def test_note_on_the_standard_error_names_the_clipping_allowance(kind, expected):
    assert render_analysis(kind, "ab").count("bias from clipping") == expected


def test_plot_shows_the_whole_of_long_labels():
    labels = [
        f"{'a long label ' * 4}{index} {'with a long end ' * 3}".strip() for index in range(8)
    ]
    [uri] = ParsedPage(render_analysis("tabulate", labels)).uris
    assert " ".join(labels) in " ".join(list_plot_texts(uri))


@pytest.mark.parametrize("error", [None, 0.1])
def test_trajectory_caption_describes_only_the_plots_that_exist(error):
    statistics = {"capped_resident_count": Statistic(30.0, 1.0)}
    details = create_details(create_model_text(), [0] * 3, [error] * 3, statistics=statistics)
    html = render_report([Section(details, create_steps(3))])
    assert ("shaded band" in html) == bool(error)
    assert "capped_resident_count is the number of" in html


def test_report_replaces_only_a_report(tmp_path):
    details = create_details(create_model_text(), [0] * 3, [1] * 3, step=0, parameters={})
    for _ in range(2):
        write_report(tmp_path / "report.html", [Section(details)])
    for content in (create_model_text(), "<!doctype html><title>Home</title>"):
        (tmp_path / "other").write_text(content)
        with pytest.raises(OutputError, match="other exists and is not a report"):
            write_report(tmp_path / "other", [Section(details)])
        assert (tmp_path / "other").read_text() == content


@pytest.mark.parametrize(("media", "width"), [("print", 672), ("screen", 320), ("screen", 700)])
def test_longest_name_leaves_every_column_in_view(browser, media, width):
    """672 pixels is the width of A4 within the report's margins."""
    text = create_model_text().replace("b_cost", "b" * 64)
    details = create_details(text, [-12345.6, -2, -0.00012], [100.0, None, 0.00001])
    with browser.new_page(viewport={"width": width, "height": 700}) as page:
        page.emulate_media(media=media)
        page.set_content(render_report([Section(details, create_steps(3))]))
        edges = page.locator("th, td, img").evaluate_all(
            "cells => cells.map(cell => cell.getBoundingClientRect().left + cell.scrollWidth)"
        )
        assert max(edges) <= width + 1
        assert page.evaluate("[...document.images].every(image => image.naturalWidth > 0)")


def test_every_number_on_a_phone_stands_under_its_own_heading(browser):
    details = create_details(create_model_text(), [-12345.6, -2, -0.00012], [100.0, 0.1, 0.00001])
    with browser.new_page(viewport={"width": 320, "height": 700}) as page:
        page.set_content(render_report([Section(details)]))
        headings = (
            page.locator("table")
            .first.locator("td")
            .evaluate_all(
                """cells => cells.map(cell => {
                const text = getComputedStyle(cell, "::before").content;
                return text === "attr(data-heading)" ? cell.dataset.heading : JSON.parse(text);
            })"""
            )
        )
    assert headings == ["Estimate", "Std. error", "t-ratio", "95% lower", "95% upper"] * 3


def test_study_report_gives_values_of_time_in_the_dictionarys_units():
    units = {"time_drive": "Minutes", "time_bus": "min", "cost_drive": "pence", "cost_bus": "pence"}
    dictionary = Dictionary((), tuple(ColumnDefinition(key, unit=units[key]) for key in units))
    text = create_model_text().replace("cost_drive", "cost_drive / 100")
    fit = create_details(text.replace("time_bus", "log(time_bus)"), [0.5, -0.2, -1], [1e-4] * 3)
    failed = create_details(text, [0] * 3, [1] * 3, state="failed", job_id="second")
    fit = msgspec.structs.replace(fit, columns=dictionary.columns)
    tables = create_ratio_tables([fit, failed], {"Bus bonus": ("-asc", "b_cost")})
    assert [row[:3] for row in tables[0][0].rows[1:]] == [
        ("Value of time_drive, in pence per hour", "(6000 * b_time) / b_cost", "1,200.00"),
        ("Bus bonus", "(-asc) / b_cost", "0.500000"),
    ]
    page = ParsedPage(render_report([Section(failed), Section(fit, (), tables[0])]))
    assert {"Fit: second", "Fit: job", "Bus bonus"} <= set(page.texts)


@pytest.mark.parametrize(
    ("utility", "expected"),
    [
        (
            "b_cost * fare + b_time * (ride + 2 * wait)",
            [("60 * b_time", "b_cost"), ("120 * b_time", "b_cost")],
        ),
        ("b_cost * (fare + b_time * ride / 60)", [("1 * b_time", "1")]),
        ("b_cost * fare + b_time * (ride + ride * (wait > 5))", []),
    ],
)
def test_values_of_time_include_sums_willingness_to_pay_and_modes_without_a_cost(utility, expected):
    units = {"ride": "min", "wait": "min", "walk": "hours", "fare": "euros"}
    dictionary = Dictionary((), tuple(ColumnDefinition(key, unit=units[key]) for key in units))
    text = f"""choice = "choice"
        parameters = {{ b_walk = {{}}, b_time = {{}}, b_cost = {{}} }}
        alternatives.walk.utility = "b_walk * walk"
        alternatives.bus.utility = "{utility}"
    """
    ratios = [texts for _, texts in find_values_of_time(parse_model(text), dictionary)]
    assert ratios == [("1 * b_walk", "b_cost"), *expected]
    fit = create_details(text, [-6, 2, -0.5], [1e-3] * 3)
    with_units = msgspec.structs.replace(fit, columns=dictionary.columns)
    [table], [empty] = create_ratio_tables([with_units, fit], {})
    assert float(table.rows[-1][2]) == [12, 2, -480][len(expected)]
    assert "whose units in the data dictionary" in render_report([Section(fit, (), [empty])])


@pytest.mark.parametrize(
    "values", [[0], [5, 5], [1e-9, 3e-9], [379_998, 380_001], [-1e30, math.nan, 1]]
)
def test_plot_of_any_values_has_distinct_ticks_and_finite_coordinates(values):
    uri = plots.plot_series("Title", "Value", dict(enumerate(values, 11))).uri
    svg = base64.b64decode(uri.partition(",")[2]).decode()
    labels = [text for text in list_plot_texts(uri) if text.strip()]
    assert len(set(labels)) == len(labels) > 4
    assert "nan" not in svg
