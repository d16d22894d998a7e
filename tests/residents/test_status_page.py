"""The status page's states, in browsers against five real operators."""

import functools
import re
import sys

import pytest
from playwright.sync_api import expect

from tests.cluster.actions import replace_node
from tests.cluster.harness import wait_until
from tests.residents.page_actions import (
    RECORD_TEXTS_SCRIPT,
    assert_no_horizontal_scroll,
    expect_status,
)
from tests.residents.public_site import PublicSite
from tests.residents.support import MARKUP, get_address, pause_processes

JOB_NAME = MARKUP + "x" * 140
NODE_NAMES = [f"node-{index}" for index in range(4)]


@pytest.fixture(scope="module")
def site(start_shared_cluster):
    cluster = start_shared_cluster(operator_count=5)
    cluster.client.fit(cluster.model_path, purpose="planning", epsilon=50, name=JOB_NAME)
    site = PublicSite(cluster)
    site.token = cluster.run_json("status", "--link")["token"]
    return site


def expect_health(page, heading, *texts):
    for text in texts:
        expect_status(page, text)
    expect(page.get_by_role("status").get_by_role("heading")).to_have_text(heading)


def open_status(site, page, token=""):
    page.goto(f"https://{site.get_address('operator-0')}/status#{token}")
    expect_health(page, "Healthy")


def get_row(page, text):
    return page.get_by_role("row", name=re.compile(f"^{text}"))


def test_names_need_a_valid_token(site, page):
    finished_count = sum(job.state == "finished" for job in site.cluster.client.list_jobs())
    open_status(site, page)
    expect(page.locator("#stoppable")).to_contain_text("any one of operator-0, operator-1")
    expect(page.locator("#job-counts")).to_contain_text(f"{finished_count} finished")
    expect(page.get_by_text("choiceledger status --link")).to_be_visible()
    open_status(site, page, site.token[:-8])
    expect(page.locator("#sign-in")).to_contain_text("the monitoring token is malformed")
    expect(page.locator("#jobs tr")).to_have_count(0)


def test_client_certificate_lists_jobs_at_the_consortium_address(site, browser):
    if browser.browser_type.name != "chromium":
        pytest.skip("Playwright gives no client certificate to a stock Firefox")
    origin = f"https://{get_address(site.cluster, 'operator-0')}"
    path = site.cluster.layout.get_credentials_directory("auditor") / "credentials" / "identity.pem"
    certificates = [{"origin": origin, "certPath": path, "keyPath": path}]
    with browser.new_context(ignore_https_errors=True, client_certificates=certificates) as context:
        page = context.new_page()
        page.goto(f"{origin}/status")
        expect(page.locator("#jobs")).to_contain_text(JOB_NAME)


def test_missing_nodes_are_named(site, page):
    open_status(site, page, site.token)
    try:
        site.cluster.kill_processes(*NODE_NAMES)
        expect_health(page, "Degraded", "No job can run: 0 of 4 data nodes", "Ask the hosts")
        for name in NODE_NAMES:
            expect(get_row(page, name)).to_contain_text(re.compile(r"missing\s*\d+ s ago"))
    finally:
        site.cluster.start_processes(*NODE_NAMES)
    expect_health(page, "Healthy")
    expect(page.locator("#nodes tr")).to_have_count(0)


def test_reason_of_a_paused_job_fits_a_phone_and_stays_selected(site, page):
    cluster = site.cluster
    open_status(site, page, site.token)
    cluster.kill_processes(*NODE_NAMES)
    job_id = cluster.submit_job()
    try:
        row = page.locator("#jobs tr", has_text=job_id)
        expect(row).to_contain_text("paused")
        reason = row.locator("td").last
        box = reason.bounding_box()
        assert box["x"] >= 0 and box["x"] + box["width"] <= page.viewport_size["width"]
        reason.evaluate("(cell) => getSelection().selectAllChildren(cell)")
        selection = page.evaluate("getSelection().toString()")
        age = get_row(page, "node-0").locator("span[title]")
        expect(age).not_to_have_text(age.inner_text())
        assert page.evaluate("getSelection().toString()") == selection != ""
    finally:
        cluster.run_json("job", "cancel", job_id)
        cluster.start_processes(*NODE_NAMES)
    expect_health(page, "Healthy")


def test_hung_node_and_the_job_that_it_holds_up_are_named(site, page, tmp_path):
    if page.context.browser.browser_type.name != "chromium":
        pytest.skip("a deadline takes 10 s, and no code on its path depends on the browser")
    cluster, flag_path = site.cluster, tmp_path / "is-slow"
    directory = cluster.layout.get_data_directory("node-2")
    command = [sys.executable, "-m", "tests.cluster.delayed_node", directory, flag_path]
    replace_node(cluster, "node-2", command, cluster.environment)
    open_status(site, page, site.token)
    flag_path.touch()
    job_id = cluster.submit_job()
    try:
        expect_health(page, "Degraded", "although connected: 1 data node", "1 job paused")
        expect(get_row(page, "node-2")).to_contain_text("overdue")
        expect(page.locator("#jobs tr", has_text=job_id)).to_contain_text("outage")
        wait_until(lambda: " overdue: node-2 (last" in cluster.read_log(cluster.wait_for_leader()))
        flag_path.unlink()
        cluster.wait_for_result(job_id)
        expect_health(page, "Healthy")
    finally:
        cluster.run_command("job", "cancel", job_id)
        flag_path.unlink(missing_ok=True)


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_lost_leader_is_not_reported_as_lost_relays(site, page, fault):
    open_status(site, page, site.token)
    page.evaluate(RECORD_TEXTS_SCRIPT)
    leader = site.cluster.wait_for_leader()
    pause_operator = functools.partial(pause_processes, site.cluster)
    with (site.kill_operators if fault == "kill" else pause_operator)(leader):
        expect_health(page, "Degraded", f"{leader} cannot be reached")
        expect(page.locator("#node-counts")).to_contain_text("4 of 4 nodes")
        texts = page.evaluate("[...window.texts]")
    assert texts
    for text in texts:
        assert not re.search("No relay is connected|Signing in failed", text)
        if re.search(rf"{leader}\s*unreachable", text):
            assert not re.search(f"any one of [^.]*{leader}", text)
    expect_health(page, "Healthy")


def test_missing_relay_is_a_problem(site, page):
    open_status(site, page)
    try:
        site.cluster.kill_processes("relay-0")
        expect_health(page, "Degraded", "Only 1 of 2 relays are connected")
    finally:
        site.cluster.start_processes("relay-0")
    expect_health(page, "Healthy")


def test_each_stage_of_an_outage_has_its_cause_and_remedy(site, page):
    open_status(site, page, site.token)
    assert site.token not in page.evaluate("location.href")
    job_row = page.locator("#jobs tr", has_text=JOB_NAME)
    expect(job_row).to_contain_text(JOB_NAME)
    expect(job_row).to_contain_text(re.compile(r"finished\s*100%\s*step \d+.* ago"))
    assert page.locator("img, b").count() == 0
    state_right = job_row.evaluate("row => row.cells[1].getBoundingClientRect().right")
    assert 0 < state_right < page.viewport_size["width"]
    assert_no_horizontal_scroll(page)

    with site.kill_operators("operator-0", "operator-1"):
        expect_health(
            page, "Degraded", "operator-0, operator-1 cannot be reached. One more failure"
        )
        expect(page.locator("#stoppable")).to_contain_text("not safe to stop any operator")
        expect(get_row(page, "operator-0")).to_contain_text("unreachable")
        # The page's own operator is dead, so another one must supply the rows again.
        page.locator("#jobs").evaluate("body => body.replaceChildren()")
        expect(job_row).to_contain_text(JOB_NAME)

        site.cluster.kill_processes("operator-2")
        expect_health(page, "Down", "no majority: 2 of 5", "operator-0, operator-1, operator-2")
        site.start_operator("operator-2")
        site.start_operator("operator-1")
        remedy = "choiceledger operator vouch operator-1 operator-2 operator-3 operator-4"
        expect_health(page, "Down", remedy, "waits for operator-0")
        site.cluster.run_json(*remedy.split()[1:], "--yes")
        expect_health(page, "Degraded", "tolerates 1 more failure")
    expect_health(page, "Healthy")
