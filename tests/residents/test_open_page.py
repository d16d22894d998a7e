"""What the resident's page says after it has been open through a change, an expiry or an outage."""

import contextlib
import datetime
import itertools
import re

import pytest
from playwright.sync_api import expect

from tests.cluster.harness import wait_until
from tests.residents.page_actions import (
    RECORD_TEXTS_SCRIPT,
    TIME_ZONE,
    click_buttons,
    expect_status,
    get_button,
    grant_unchecked,
    open_page,
    save_choices,
    withdraw_consent,
)
from tests.residents.public_site import PublicSite

# A request whose route matches stays unanswered until the test calls window.failRequests().
HOLD_REQUESTS_SCRIPT = """(pattern) => {
  const realFetch = window.fetch;
  const failure = new Promise((resolve) => (window.failRequests = resolve));
  window.fetch = async (url, options) => {
    if (!url.match(pattern)) return realFetch(url, options);
    await failure;
    return Response.json({ error: { code: "unconfirmed" } }, { status: 503 });
  };
}"""
# A request whose route matches takes effect, and its reply waits for window.releaseReplies().
DELAY_REPLIES_SCRIPT = """(pattern) => {
  const realFetch = window.fetch;
  const release = new Promise((resolve) => (window.releaseReplies = resolve));
  window.fetch = async (url, options) => {
    const response = await realFetch(url, options);
    if (url.match(pattern)) await release;
    return response;
  };
}"""
SHOW_TAB_SCRIPT = "document.dispatchEvent(new Event('visibilitychange'))"

_resident_ids = (f"r{index}" for index in itertools.count())


@pytest.fixture(scope="module")
def site(start_shared_cluster):
    return PublicSite(start_shared_cluster())


@pytest.fixture
def resident(site):
    resident_id = next(_resident_ids)
    client = site.cluster.connect_resident(resident_id)
    client.link = site.format_link(resident_id)
    return client


def test_two_tabs_follow_each_other(page, resident):
    other_page = page.context.new_page()
    open_page(page, resident.link)
    open_page(other_page, resident.link)
    page.bring_to_front()
    withdraw_consent(page)
    other_page.bring_to_front()
    expect(other_page.get_by_role("status")).to_contain_text("is withdrawn", timeout=15_000)
    click_buttons(other_page, "Consent again")
    save_choices(other_page)
    page.bring_to_front()
    expect(page.get_by_role("status")).to_contain_text("is active", timeout=15_000)
    withdraw_consent(page)
    assert resident.get_record().is_revoked


def test_page_works_without_a_channel_between_tabs(page, resident):
    page.add_init_script("window.BroadcastChannel = undefined")
    open_page(page, resident.link)
    withdraw_consent(page)
    assert resident.get_record().is_revoked


def test_visible_page_follows_a_change_on_another_device(page, resident):
    page.clock.install()
    resident.revoke_consent()
    open_page(page, resident.link, "Your consent is withdrawn")
    resident.change_rule()
    page.clock.run_for(20_000)
    expect_status(page, "Your consent is active")
    expect(get_button(page, "Withdraw my consent")).to_be_visible()


def test_open_page_reads_again_after_the_clock_is_corrected(page, resident):
    page.clock.install(time=datetime.datetime.now() - datetime.timedelta(hours=1))
    resident.revoke_consent()
    open_page(page, resident.link, "Your consent is withdrawn")
    resident.change_rule()
    page.clock.set_system_time(datetime.datetime.now())
    page.evaluate(SHOW_TAB_SCRIPT)
    expect_status(page, "Your consent is active")


def test_shown_tab_states_no_consent_until_it_has_read_again(page, resident):
    resident.revoke_consent()
    open_page(page, resident.link, "Your consent is withdrawn")
    page.evaluate(HOLD_REQUESTS_SCRIPT, "/record")
    page.evaluate(SHOW_TAB_SCRIPT)
    assert "withdrawn" not in page.get_by_role("status").inner_text()
    expect(get_button(page, "Withdraw my consent")).to_be_visible()
    page.evaluate("window.failRequests()")
    expect_status(page, "cannot be loaded")


def test_expiry_is_shown_and_its_day_can_be_chosen_again(page, resident):
    open_page(page, resident.link)
    expires_at_ms = resident.get_record().time_ms + 4000
    grant_unchecked(resident, expires_at_ms=expires_at_ms)
    page.reload()
    expect(page.get_by_role("status")).to_contain_text("has ended", timeout=15_000)
    click_buttons(page, "Consent again")
    save_choices(page)
    day = datetime.datetime.fromtimestamp(expires_at_ms / 1000, TIME_ZONE).date()
    midnight = datetime.datetime.combine(day + datetime.timedelta(1), datetime.time(), TIME_ZONE)
    assert resident.get_record().rule.expires_at_ms == midnight.timestamp() * 1000


@pytest.mark.parametrize(
    ("pattern", "expected_status"),
    [("/revoke", "Your consent is active"), ("/revoke|/record", "may still take effect")],
)
def test_overview_says_that_a_withdrawal_may_take_effect(page, resident, pattern, expected_status):
    open_page(page, resident.link)
    page.evaluate(HOLD_REQUESTS_SCRIPT, pattern)
    page.evaluate("window.failRequests()")
    click_buttons(page, "Withdraw my consent", "Yes, withdraw")
    expect(page.get_by_role("alert")).to_contain_text("may or may not take effect")
    click_buttons(page, "Go back")
    expect_status(page, expected_status)
    expect(page.locator("#pending")).to_contain_text("Your withdrawal was not confirmed")
    expect(page.locator("#pending")).to_be_visible()


def test_unconfirmed_withdrawal_is_remembered_until_one_takes_effect(page, resident):
    open_page(page, resident.link)
    page.evaluate(HOLD_REQUESTS_SCRIPT, "/revoke")
    click_buttons(page, "Withdraw my consent", "Yes, withdraw")
    page.reload()
    other_page = page.context.new_page()
    open_page(other_page, resident.link)
    expect(other_page.get_by_role("alert")).to_contain_text("withdrawal was not confirmed")
    other_page.close()
    expect_status(page, "Your consent is active")
    expect(page.get_by_role("alert")).to_contain_text("withdrawal was not confirmed")
    resident.revoke_consent()
    resident.change_rule()
    page.reload()
    expect_status(page, "Your consent is active")
    expect(page.locator("#pending")).to_be_hidden()
    assert page.evaluate("localStorage.length") == 0


@pytest.mark.parametrize("event", ["show", "offline", "sleep"])
def test_confirmation_states_no_consent_that_it_cannot_read(page, resident, event):
    page.clock.install()
    open_page(page, resident.link)
    withdraw_consent(page)
    page.evaluate(HOLD_REQUESTS_SCRIPT, "/record")
    resident.change_rule()
    if event == "sleep":
        page.clock.fast_forward(3_600_000)
    else:
        page.evaluate(SHOW_TAB_SCRIPT if event == "show" else "dispatchEvent(new Event('offline'))")
    expect_status(page, "Checking your choices")
    page.evaluate("window.failRequests()")
    expect_status(page, "cannot be loaded")
    assert "withdrawn" not in page.locator("main").inner_text()
    expect(get_button(page, "Download the receipt")).to_be_visible()


def test_confirmation_states_no_consent_without_a_network(page, resident):
    if page.context.browser.browser_type.name != "chromium":
        pytest.skip("Playwright cannot take a stock Firefox offline")
    open_page(page, resident.link)
    withdraw_consent(page)
    page.context.set_offline(True)
    resident.change_rule()
    expect_status(page, "cannot be loaded")
    page.context.set_offline(False)
    expect_status(page, "Your consent is active")


def test_confirmation_states_no_consent_without_a_majority(site, page, resident):
    open_page(page, resident.link)
    withdraw_consent(page)
    resident.change_rule()
    with site.kill_operators("operator-1", "operator-2"):
        page.evaluate(SHOW_TAB_SCRIPT)
        expect_status(page, "cannot be loaded")


@pytest.mark.parametrize("action", ["revoke", "grant"])
def test_delayed_reply_never_states_a_consent_that_has_since_changed(page, resident, action):
    open_page(page, resident.link)
    page.evaluate(DELAY_REPLIES_SCRIPT, f"/{action}")
    if action == "revoke":
        click_buttons(page, "Withdraw my consent", "Yes, withdraw")
    else:
        click_buttons(page, "Change my choices", "Review my choices", "Save and consent")
    wait_until(lambda: resident.get_record().version == 2)
    resident.change_rule() if action == "revoke" else resident.revoke_consent()
    page.evaluate(RECORD_TEXTS_SCRIPT)
    page.evaluate("window.releaseReplies()")
    expect_status(page, "is active" if action == "revoke" else "is withdrawn")
    wrong_text = "is withdrawn" if action == "revoke" else "are saved"
    assert not [text for text in page.evaluate("[...window.texts]") if wrong_text in text]


def test_other_tab_follows_a_change_whose_reply_is_delayed(page, resident):
    other_page = page.context.new_page()
    open_page(other_page, resident.link)
    open_page(page, resident.link)
    page.evaluate(DELAY_REPLIES_SCRIPT, "/revoke")
    click_buttons(page, "Withdraw my consent", "Yes, withdraw")
    other_page.bring_to_front()
    expect(other_page.get_by_role("status")).to_contain_text("is withdrawn", timeout=8000)


def test_review_warns_of_any_level_that_raises_the_allowance(page, resident):
    resident.change_rule(epsilon_allowance=0.5)
    open_page(page, resident.link)
    click_buttons(page, "Change my choices", "Review my choices")
    expect(page.locator("#increase")).to_be_hidden()
    click_buttons(page, "Go back and change")
    page.get_by_role("radio", name=re.compile("Most private.*Raises your allowance")).check()
    click_buttons(page, "Review my choices")
    expect(page.get_by_role("alert")).to_contain_text("goes from epsilon 0.5 to 2")
    expect(page.get_by_role("alert")).to_be_in_viewport()


def test_back_and_forward_keep_the_entries_of_the_editor(page, resident):
    open_page(page, resident.link)
    click_buttons(page, "Change my choices")
    page.get_by_role("radio", name="Most private").check()
    click_buttons(page, "Review my choices")
    page.evaluate("history.go(-2)")
    expect_status(page, "Your consent is active")
    page.evaluate("history.forward()")
    expect(page.get_by_role("radio", name="Most private")).to_be_checked()
    page.evaluate("history.forward()")
    click_buttons(page, "Save and consent")
    expect_status(page, "Your choices are saved")
    assert resident.get_record().rule.epsilon_allowance == 2


def test_job_that_is_paused_before_its_first_step_is_listed(site, page, resident):
    cluster, node_names = site.cluster, [f"node-{index}" for index in range(4)]
    cluster.kill_processes(*node_names)
    job_id = cluster.submit_job()
    try:
        open_page(page, resident.link)
        expect(page.locator("#studies")).to_contain_text("not counted you yet, and has set aside")
    finally:
        cluster.run_json("job", "cancel", job_id)
        cluster.start_processes(*node_names)
    assert not resident.get_record().studies


def test_back_during_a_save_does_not_hide_its_failure(page, resident):
    open_page(page, resident.link)
    page.evaluate(HOLD_REQUESTS_SCRIPT, "/grant")
    click_buttons(page, "Change my choices", "Review my choices", "Save and consent")
    page.evaluate("new Promise((resolve) => { onpopstate = () => resolve(); history.back(); })")
    page.evaluate("window.failRequests()")
    expect(page.get_by_role("alert")).to_contain_text("We could not confirm this")


def test_pasted_link_may_be_followed_by_a_word(site, page, resident):
    open_page(page, f"https://{site.get_address('operator-0')}/", "Open your private link")
    page.get_by_label("paste it here").fill(f"{resident.link[:-9]} {resident.link[-9:]} Thanks")
    click_buttons(page, "Open my page")
    expect_status(page, "Your consent is active")


def test_certificate_downloads_while_the_operator_of_the_link_is_down(site, page, resident):
    open_page(page, resident.link)
    directory = page.context.browser.download_directory
    credentials_directory = site.cluster.layout.get_credentials_directory("auditor")
    expected = (credentials_directory / "credentials" / "authority.pem").read_bytes()

    def is_downloaded():
        with contextlib.suppress(FileNotFoundError):  # A browser renames a finished download.
            return any(path.read_bytes() == expected for path in directory.iterdir())
        return False

    with site.kill_operators("operator-0"):
        page.wait_for_selector(".guarded", state="detached")
        page.get_by_text("How to check a receipt").click()
        page.get_by_role("link", name="certificate").click()
        wait_until(is_downloaded)


def test_record_says_that_the_diary_is_erased(page, site, resident):
    record = resident.get_record()
    assert not record.is_erased
    directory = site.cluster.layout.get_data_directory(record.node)
    site.cluster.run_json("node", "erase", directory, record.resident_id)
    assert wait_until(lambda: resident.get_record().is_erased)
    open_page(page, resident.link, "Your diary is deleted")
