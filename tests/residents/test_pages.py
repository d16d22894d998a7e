"""The resident's page and the status page, in Chromium against real operators."""

import datetime
import re
import zoneinfo

import pytest
from playwright.sync_api import expect

from choiceledger import Client
from choiceledger.client.config import load_config
from tests.cluster.population import write_small_population
from tests.residents.support import (
    MARKUP,
    OPERATOR_NAMES,
    connect_resident,
    format_link,
    get_address,
    pause_processes,
    wait_for_agreement,
)


@pytest.fixture(scope="module")
def cluster(browser, start_shared_cluster, tmp_path_factory):
    """One finished study, which charged everyone but r1. Afterwards r0's node is down."""
    population = write_small_population(
        tmp_path_factory.mktemp("pages") / "population",
        allowances={0: 200, 1: 0},
        purposes=dict.fromkeys(range(640), f"planning;{MARKUP.replace(';', '')}"),
    )
    cluster = start_shared_cluster(population=population)
    with Client(cluster.config_path, progress=False) as client:
        client.fit(cluster.model_path, purpose=MARKUP.replace(";", ""), epsilon=50, name=MARKUP)
    cluster.kill_processes("node-0")
    return cluster


def open_page(page, link):
    page.goto(link)
    expect(page.get_by_role("status")).to_contain_text("Your consent is active")


def click_button(page, name):
    page.get_by_role("button", name=name).click()


def read_record(cluster, resident_id):
    with connect_resident(cluster, resident_id) as resident:
        return resident.get_record()


def test_page_shows_spending_and_keeps_markup_as_text(cluster, page):
    open_page(page, format_link(cluster, "r0"))
    study = page.get_by_role("region", name="Studies").get_by_role("listitem")
    expect(study.get_by_role("heading")).to_have_text(MARKUP)
    expect(study).to_contain_text("Used your diary")
    expect(study).to_contain_text(f"for {MARKUP.replace(';', '')}")
    assert page.locator("img, b").count() == 0
    spent_fraction = read_record(cluster, "r0").spent_fraction
    assert 0 < spent_fraction < 1
    assert page.get_by_role("progressbar").evaluate("bar => bar.value") == spent_fraction
    click_button(page, "Change my rule")
    assert page.evaluate("document.documentElement.scrollWidth") == page.viewport_size["width"]


def test_page_and_command_show_a_refusal(cluster, page):
    open_page(page, format_link(cluster, "r1"))
    expect(page.get_by_role("region", name="Studies")).to_contain_text("Refused: too little")
    record = cluster.get_consent("r1")
    assert [refusal["name"] for refusal in record["refusals"]] == [MARKUP]
    assert record["epsilon_spent"] == 0


def test_revocation_gives_a_receipt_and_never_sends_the_key(cluster, page, tmp_path):
    link = format_link(cluster, "r4")
    requests = []
    page.on("request", lambda request: requests.append(request))
    page.clock.set_fixed_time(datetime.datetime(2020, 1, 1))  # A wrong clock does no harm.
    open_page(page, link)
    click_button(page, "Withdraw my consent")
    expect(page.get_by_role("status")).to_contain_text("Your consent is withdrawn")
    expect(page.get_by_role("button", name="Consent again")).to_be_visible()
    assert read_record(cluster, "r4").is_revoked

    with page.expect_download() as download:
        page.get_by_role("link", name="Download receipt for this change").click()
    download.value.save_as(tmp_path / "receipt.json")
    statement = cluster.run_json("consent", "verify", tmp_path / "receipt.json")
    assert (statement["resident_id"], statement["request"]["action"]) == ("r4", "revoke")

    origins = tuple(f"https://{get_address(cluster, name)}/" for name in OPERATOR_NAMES)
    seed_prefix = re.split("[-_]", link.partition("#")[2])
    for request in requests:
        assert request.url.startswith(origins)
        assert max(seed_prefix, key=len) not in f"{request.post_data}{request.all_headers()}"


def test_rule_is_edited_and_a_stale_edit_is_rejected(cluster, page):
    open_page(page, format_link(cluster, "r8"))
    click_button(page, "Change my rule")
    page.get_by_label("Purposes that you allow").fill(" planning \n\nsanté publique")
    page.get_by_label("Allow any institution").uncheck()
    page.get_by_label("Only these institutions").fill("City")
    page.get_by_label("Last day of consent").fill("2099-12-31")
    page.get_by_label("Privacy allowance (epsilon)").fill("70.5")
    click_button(page, "Consent with this rule")
    expect(page.get_by_role("status")).to_contain_text("Your rule is saved")
    expect(page.locator("#rule")).to_contain_text("planning, santé publique")
    record = read_record(cluster, "r8")
    expiry = datetime.datetime(2100, 1, 1, tzinfo=zoneinfo.ZoneInfo("America/New_York"))
    assert record.rule.purposes == ("planning", "santé publique")
    assert (record.rule.institutions, record.rule.columns) == (("City",), None)
    assert record.rule.expires_at_ms == expiry.timestamp() * 1000
    assert record.rule.epsilon_allowance == 70.5
    assert record.epsilon_spent > 0

    click_button(page, "Change my rule")
    expect(page.get_by_label("Last day of consent")).to_have_value("2099-12-31")
    with connect_resident(cluster, "r8") as resident:
        resident.revoke_consent()
    click_button(page, "Consent with this rule")
    expect(page.get_by_role("status")).to_contain_text("Nothing was changed")
    assert read_record(cluster, "r8").is_revoked


def test_bad_links_are_explained(cluster, page):
    page.goto(format_link(cluster, "r0")[:-1])
    expect(page.get_by_role("status")).to_contain_text("This link is incomplete")
    page.goto(format_link(cluster, "nobody"))
    expect(page.get_by_role("status")).to_contain_text("This link is not enrolled")


def test_page_passes_its_own_paused_operator(cluster, page):
    open_page(page, format_link(cluster, "r12"))
    with pause_processes(cluster, "operator-0"):
        click_button(page, "Withdraw my consent")
        expect(page.get_by_role("status")).to_contain_text("Your consent is withdrawn")
    assert read_record(cluster, "r12").is_revoked


def test_refused_is_explained(cluster, page):
    open_page(page, format_link(cluster, "r16"))
    page.route(
        "**/v1/resident/revoke",
        lambda route: route.fulfill(
            status=503,
            json={"error": {"code": "refused", "message": "no majority"}},
            headers={"Access-Control-Allow-Origin": "*"},
        ),
    )
    click_button(page, "Withdraw my consent")
    expect(page.get_by_role("status")).to_contain_text("Refused: nothing was changed")


def test_status_page_lists_jobs_to_an_auditor_as_text(cluster, browser):
    origin = f"https://{get_address(cluster, 'operator-0')}"
    directory = load_config(cluster.config_path).get_directory("auditor")
    identity_path = directory / "credentials" / "identity.pem"
    certificate = {"origin": origin, "certPath": identity_path, "keyPath": identity_path}
    with browser.new_context(
        ignore_https_errors=True, client_certificates=[certificate]
    ) as context:
        page = context.new_page()
        page.goto(f"{origin}/status")
        expect(page.get_by_role("cell", name=MARKUP, exact=True)).to_be_visible()
        assert page.locator("img, b").count() == 0


def test_pages_without_a_majority(cluster, page):
    page.goto(f"https://{get_address(cluster, 'operator-0')}/status")
    expect(page.get_by_role("status")).to_contain_text("is the leader. 3 of 3 operators answer")
    expect(page.locator("#nodes")).to_contain_text("3 of 4 nodes are online")
    expect(page.locator("#job-counts")).to_contain_text("1 finished")
    expect(page.locator("#jobs-hint")).to_be_visible()

    cluster.kill_processes("operator-1", "operator-2")
    expect(page.get_by_role("status")).to_contain_text("There is no leader")
    expect(page.get_by_role("row", name=re.compile("^operator-1"))).to_contain_text("unreachable")

    page.goto(format_link(cluster, "r20"))
    click_button(page, "Withdraw my consent")
    expect(page.get_by_role("status")).to_contain_text("Unconfirmed: your request may or may not")
    cluster.start_processes("operator-1", "operator-2")
    wait_for_agreement(cluster)
    click_button(page, "Withdraw my consent")
    expect(page.get_by_role("status")).to_contain_text("Your consent is withdrawn")
