from html.parser import HTMLParser

import pytest

from choiceledger.api.jobs import StepSummary
from choiceledger.client import plots
from choiceledger.client.report import render_report
from tests.client.documents import create_details, create_model_text

MARKUP = '</title><script>alert("x")</script><img src=x>'


class ParsedPage(HTMLParser):
    def __init__(self, html):
        super().__init__()
        self.tags, self.attribute_names, self.texts = [], set(), []
        self.feed(html)

    def handle_starttag(self, tag, attrs):
        self.tags.append(tag)
        self.attribute_names |= {name for name, _ in attrs}

    def handle_data(self, data):
        self.texts.append(data)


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
    page = ParsedPage(render_report(details, create_steps(3)))
    assert not {"script", "img", "link"} & set(page.tags)
    assert not {"src", "href"} & page.attribute_names
    assert sum(MARKUP in text for text in page.texts) == 6
    assert page.tags.count("svg") == 6
    assert "b_time (undetermined)" in page.texts


def test_report_of_a_job_without_steps_has_no_plots():
    details = create_details(
        create_model_text(), [0] * 3, [1] * 3, state="running", step=0, parameters={}
    )
    assert "svg" not in ParsedPage(render_report(details, create_steps(2))).tags


def test_long_series_is_thinned_without_losing_a_spike():
    values = dict.fromkeys(range(1, 10_001), 0.0) | {7777: 1.0}
    plot = plots.create_plot("title", values, 10_000)
    assert len(plot.points) <= 402
    assert min(y for _, y in plot.points) == plots.TOP


@pytest.mark.parametrize("extent", [(0, 0), (19172, 19172), (-3e-9, 2e-9), (18993, 19172), (0, 1)])
def test_ticks_span_the_values(extent):
    ticks = plots.compute_tick_values(*extent)
    assert 2 <= len(ticks) <= 7
    assert ticks[0] <= extent[0] <= extent[1] <= ticks[-1]
