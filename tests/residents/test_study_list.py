"""A resident's studies on a consortium with more jobs than the overview covers."""

import json

import pytest
from playwright.sync_api import expect

from tests.cluster.harness import run_command
from tests.residents.page_actions import (
    REFUSE_SCRIPT,
    assert_no_horizontal_scroll,
    click_buttons,
    download_statement,
    get_button,
    open_page,
)
from tests.residents.public_site import PublicSite

NAMES = [f"Survey {index}" for index in reversed(range(12))]
ADD_LATE_QUERIES_SCRIPT = """() => {
  const realFetch = window.fetch;
  window.fetch = async (url, options) => {
    const text = await (await realFetch(url, options)).text();
    return new Response(text.replace(/(late_query_count..:)0/, (_, name) => `${name}3`));
  };
}"""


@pytest.fixture(scope="module")
def site(start_shared_cluster):
    """r1 revokes after the first study."""
    cluster = start_shared_cluster()
    for name in reversed(NAMES):
        cluster.client.tabulate("count by choice", purpose="planning", epsilon=5, name=name)
        if name == NAMES[-1]:
            cluster.connect_resident("r1").revoke_consent()
    return PublicSite(cluster)


def get_studies(page):
    return page.get_by_role("region", name="Studies")


def test_earlier_studies_load_on_request_and_the_download_has_all(site, page):
    open_page(page, site.format_link("r2"))
    expect(get_studies(page).get_by_role("heading", level=3)).to_have_text(NAMES[:5])
    record = download_statement(site, page, "Download my whole record")
    assert [study.name for study in record.studies] == NAMES
    page.evaluate("() => { window.realFetch = window.fetch; }")
    page.evaluate(REFUSE_SCRIPT)
    click_buttons(page, "Show earlier studies")
    expect(get_studies(page)).to_contain_text("cannot be loaded just now")
    page.evaluate("() => { window.fetch = window.realFetch; }")
    click_buttons(page, "Show earlier studies")
    expect(get_studies(page).get_by_role("heading", level=3)).to_have_text(NAMES)
    expect(get_button(page, "Show earlier studies")).to_be_hidden()


def test_page_lists_a_study_that_precedes_the_recent_jobs(site, page):
    open_page(page, site.format_link("r1"), "Your consent is withdrawn")
    expect(get_studies(page).get_by_role("heading", level=3)).to_have_text(NAMES[-1:])
    expect(page.get_by_text("study has used your diary")).to_be_hidden()


def test_page_explains_late_queries(site, page):
    open_page(page, site.format_link("r2"))
    expect(get_studies(page)).not_to_contain_text("left out")
    page.evaluate(ADD_LATE_QUERIES_SCRIPT)
    click_buttons(page, "Withdraw my consent", "Go back")
    expect(get_studies(page).get_by_role("listitem").first).to_contain_text(
        "You were left out of 3 search steps, at no cost"
    )
    assert_no_horizontal_scroll(page)


def test_command_lists_every_study_unless_it_is_limited(site):
    command = ("consent", "show", "r2", "--config", site.cluster.config_path)
    studies = json.loads(run_command(*command, "--json").stdout)["studies"]
    assert [study["name"] for study in studies] == NAMES
    text = run_command(*command, "--latest-jobs", 2).stdout
    assert "2, of which 0 refused (earlier jobs not covered: 10)" in text
