"""The resident's page at phone size, against real operators and with certificate checks."""

import datetime
import itertools
import re
import tomllib

import msgspec
import pytest
from playwright.sync_api import expect

from choiceledger.client.links import replace_link
from tests.cluster.harness import wait_until
from tests.cluster.population import write_small_population
from tests.residents.page_actions import (
    REFUSE_SCRIPT,
    TIME_ZONE,
    assert_no_horizontal_scroll,
    click_buttons,
    download_statement,
    expect_status,
    get_button,
    grant_unchecked,
    open_page,
    save_choices,
    withdraw_consent,
)
from tests.residents.public_site import PublicSite
from tests.residents.support import EXAMPLE_FORM_PATH, MARKUP, OPERATOR_NAMES, pause_processes

# Every operator receives the grant, and the page receives no operator's reply.
LOSE_REPLIES_SCRIPT = """() => {
  const realFetch = (window.realFetch = window.fetch);
  window.fetch = async (url, options) => {
    const response = await realFetch(url, options);
    if (url.endsWith("/grant")) throw new TypeError("the connection was lost");
    return response;
  };
}"""
DROP_FIRST_CONNECTIONS_SCRIPT = """() => {
  const [realFetch, droppedUrls] = [window.fetch, new Set()];
  window.fetch = async (url, options) => {
    if (droppedUrls.has(url)) return realFetch(url, options);
    droppedUrls.add(url);
    throw new TypeError("the connection was closed");
  };
}"""

_resident_ids = (f"r{index}" for index in itertools.count(4, 4))  # All are on node-0.


@pytest.fixture(scope="module")
def site(start_shared_cluster, tmp_path_factory):
    """One finished study, which charged everyone but r1. Afterwards node-0 is down."""
    population = write_small_population(
        tmp_path_factory.mktemp("pages") / "population",
        allowances=dict.fromkeys(range(640), 100) | {1: 30},
    )
    cluster = start_shared_cluster(population=population)
    cluster.client.fit(cluster.model_path, purpose="planning", epsilon=50, name=MARKUP)
    cluster.kill_processes("node-0")
    site = PublicSite(cluster)
    form = tomllib.loads(EXAMPLE_FORM_PATH.read_text("utf-8").replace("node-0000", "node-0"))
    form["purposes"].append({"name": "markup", "title": MARKUP, "description": MARKUP})
    site.publish_form(form)
    return site


@pytest.fixture
def resident(site):
    """The client of a resident that no other test uses, with the attribute link."""
    resident_id = next(_resident_ids)
    client = site.cluster.connect_resident(resident_id)
    client.link = site.format_link(resident_id)
    return client


def test_overview_shows_shares_and_contacts_and_keeps_markup_as_text(site, page, resident):
    open_page(page, resident.link)
    spent_fraction = resident.get_record().spent_fraction
    assert 0.1 < spent_fraction < 0.9
    study = page.get_by_role("region", name="Studies").get_by_role("listitem")
    expect(study.get_by_role("heading")).to_have_text(MARKUP)
    expect(study).to_contain_text(f"spent {spent_fraction:.0%} of your allowance")
    expect(study).to_contain_text("Example University · Transport planning")
    assert page.get_by_role("progressbar").evaluate("bar => bar.value") == pytest.approx(
        spent_fraction
    )
    protection = page.get_by_role("region", name="How you are protected")
    expect(protection).to_contain_text("the 500 alone does not hide you")
    contacts = page.get_by_role("contentinfo")
    expect(contacts).to_contain_text("Example Community Centre")
    expect(contacts.get_by_role("link", name="privacy@example.org")).to_have_attribute(
        "href", "mailto:privacy@example.org"
    )
    assert_no_horizontal_scroll(page)
    click_buttons(page, "Change my choices")
    expect(page.get_by_role("checkbox", name=MARKUP)).to_be_visible()
    assert page.locator("img, b").count() == 0


def test_refused_study_shows_what_it_needed(site, page):
    [refusal] = site.cluster.connect_resident("r1").get_record().refusals
    assert (refusal.epsilon_charged, refusal.epsilon_needed) == (0, pytest.approx(50))
    open_page(page, site.format_link("r1"))
    expect(page.get_by_role("region", name="Studies")).to_contain_text(
        f"Refused, at no cost to you. It needed {refusal.needed_fraction:.2g} times your allowance"
    )


def test_allowance_is_a_named_level_that_the_confirmation_shows(page, resident):
    open_page(page, resident.link)
    click_buttons(page, "Change my choices")
    input_types = page.locator("#editor :is(input, textarea)").evaluate_all(
        "a => a.map(e => e.type)"
    )
    assert set(input_types) == {"checkbox", "radio", "date"}
    page.get_by_role("radio", name="Most private").check()
    page.keyboard.type("2,5")
    click_buttons(page, "Review my choices")
    expect(page.locator("#reviewed-rule")).to_contain_text("Most private")
    assert resident.get_record().version == 1
    click_buttons(page, "Save and consent")
    expect(page.locator("#saved-rule")).to_contain_text(re.compile(r"Most private.*\(epsilon 2\)"))
    assert resident.get_record().rule.epsilon_allowance == 2


def test_every_ticked_choice_is_saved(page, resident):
    open_page(page, resident.link)
    click_buttons(page, "Change my choices")
    for label in (
        "Public health",
        "Only the organizations",
        "Example University",
        "Only the parts",
    ):
        page.get_by_label(label).check()
    page.get_by_label("Almost every study needs this").check()
    page.get_by_label("Until a day I choose").check()
    page.get_by_label("Last day of consent").fill("2099-12-31")
    click_buttons(page, "Review my choices", "Go back and change")
    save_choices(page)
    expect(page.locator("#saved-rule")).to_contain_text("Until the end of December 31, 2099")
    assert msgspec.to_builtins(resident.get_record().rule) == {
        "purposes": ("planning", "health"),
        "epsilon_allowance": 100,
        "institutions": ("simulation",),
        "columns": ("choice",),
        "expires_at_ms": datetime.datetime(2100, 1, 1, tzinfo=TIME_ZONE).timestamp() * 1000,
    }


def test_misspelled_and_long_purposes_are_flagged_and_can_be_replaced(page, resident):
    names = ("planing", "planning, research", "x" * 200)
    grant_unchecked(resident, purposes=names)
    open_page(page, resident.link)
    expect(page.locator("#rule").get_by_text("may match no study")).to_have_count(3)
    assert_no_horizontal_scroll(page)
    click_buttons(page, "Change my choices")
    assert_no_horizontal_scroll(page)
    for name in names:
        page.get_by_role("checkbox", name=name).uncheck()
    page.keyboard.insert_text("y" * 300)
    click_buttons(page, "Review my choices")
    expect(page.get_by_role("alert")).to_contain_text("Tick at least one use")
    page.get_by_role("checkbox", name="Transport planning").check()
    save_choices(page)
    assert resident.get_record().rule.purposes == ("planning",)


def test_past_last_day_is_not_saved(page, resident):
    grant_unchecked(resident, expires_at_ms=1_600_000_000_000)
    open_page(page, resident.link, "Your consent has ended")
    click_buttons(page, "Consent again", "Review my choices")
    expect(page.get_by_role("alert")).to_contain_text("That day has passed")
    yesterday = datetime.datetime.now(TIME_ZONE).date() - datetime.timedelta(days=1)
    for value, message in (("", "Enter a day"), (yesterday.isoformat(), "That day has passed")):
        page.get_by_label("Last day of consent").fill(value)
        click_buttons(page, "Review my choices")
        expect(page.get_by_role("alert")).to_contain_text(message)
        expect(page.get_by_role("alert")).to_be_in_viewport()
    assert resident.get_record().version == 2
    page.get_by_role("radio", name="Until I withdraw").check()
    save_choices(page)
    assert not resident.get_record().is_expired


def test_second_tap_of_a_double_tap_does_nothing(page, resident):
    def tap_twice(first_name, second_name):
        """Aim the second tap at the revealed button, as the worst layout would."""
        page.clock.run_for(1000)
        get_button(page, first_name).click()
        (target := get_button(page, second_name)).scroll_into_view_if_needed()
        page.clock.run_for(300)
        box = target.bounding_box()
        page.mouse.click(box["x"] + 20, box["y"] + 20)
        expect(target).to_be_enabled()

    page.clock.install(time=datetime.datetime(2020, 1, 1))  # A wrong clock does no harm.
    page.clock.pause_at(datetime.datetime(2020, 1, 2))
    open_page(page, resident.link)
    tap_twice("Withdraw my consent", "Yes, withdraw")
    tap_twice("Go back", "Change my choices")
    tap_twice("Change my choices", "Cancel")
    tap_twice("Review my choices", "Save and consent")
    assert resident.get_record().version == 1
    page.clock.run_for(1000)
    get_button(page, "Save and consent").dblclick()
    expect_status(page, "Your choices are saved")
    expect(get_button(page, "withdraw")).to_have_count(0)
    record = resident.get_record()
    assert (record.version, record.is_revoked) == (2, False)
    assert record.changes[0].time_ms == pytest.approx(record.time_ms, abs=300_000)


def test_retry_after_a_lost_reply_is_saved_with_a_receipt(site, page, resident):
    open_page(page, resident.link)
    page.evaluate(LOSE_REPLIES_SCRIPT)
    click_buttons(page, "Change my choices")
    page.get_by_label("Public health").check()
    click_buttons(page, "Review my choices", "Save and consent")
    expect(page.get_by_role("alert")).to_contain_text("may or may not have been recorded")
    [change] = resident.get_record().changes
    page.evaluate("() => { window.fetch = window.realFetch; }")
    click_buttons(page, "Save and consent")
    expect_status(page, "Your choices are saved")
    statement = download_statement(site, page, "Download the receipt")
    assert statement.commit_index == change.commit_index
    assert statement.request.rule.purposes == ("planning", "health")


def test_form_opened_before_a_revocation_cannot_undo_it(page, resident):
    open_page(page, resident.link)
    click_buttons(page, "Change my choices", "Review my choices")
    resident.revoke_consent()
    click_buttons(page, "Save and consent")
    expect_status(page, "These choices were not saved")
    assert resident.get_record().is_revoked


def test_revocation_gives_a_receipt_and_never_sends_the_key(site, page, resident):
    requests = []
    page.on("request", lambda request: requests.append(request))
    open_page(page, resident.link)
    withdraw_consent(page)
    expect(get_button(page, "Download the receipt")).to_be_in_viewport()
    statement = download_statement(site, page, "Download the receipt")
    origins = tuple(f"https://{site.get_address(name)}/" for name in OPERATOR_NAMES)
    seed_part = max(re.split("[-_]", resident.link.partition("#")[2]), key=len)
    for request in requests:
        assert request.url.startswith((*origins, "blob:", "data:"))
        assert seed_part not in f"{request.post_data}{request.headers}"

    page.reload()
    record = resident.get_record()
    day = datetime.datetime.fromtimestamp(record.revoked_at_ms / 1000, TIME_ZONE)
    expect_status(page, f"You withdrew it on {day:%B} {day.day}, {day.year}")
    later = download_statement(site, page, "Receipt: You withdrew consent")
    assert (later.request, later.entry_hash) == (statement.request, statement.entry_hash)
    assert download_statement(site, page, "Download my whole record").is_revoked


def test_wrong_key_withdraws_nothing_and_gets_no_receipt(page, resident):
    link = resident.link
    wrong_link = f"{link[:-9]}{'B' if link[-9] == 'A' else 'A'}{link[-8:]}"
    open_page(page, wrong_link, "We do not recognize this link")
    withdraw_consent(page, "No consent was withdrawn")
    expect(get_button(page, "receipt")).to_have_count(0)
    assert not resident.get_record().is_revoked


def test_altered_link_opens_the_page_or_gives_advice(site, page, resident):
    origin, _, key = resident.link.partition("/resident#")
    open_page(page, f"{origin}/resident#{key[:-1]}", "This link is not complete")
    open_page(page, f"{origin}/", "Open your private link")
    expect(page.get_by_role("contentinfo")).to_contain_text("privacy@example.org")
    page.get_by_label("paste it here").fill(f"<https://gone.example/resident#{key[:9]} {key[9:]}>")
    click_buttons(page, "Open my page")
    expect_status(page, "Your consent is active")
    for name, path in (
        ("operator-0", "/resident#{}."),
        ("operator-0", "/Residents#{}"),
        # The service worker does not yet control these two origins.
        ("operator-1", "/resident/#{}"),
        ("operator-2", "/resident%23{}"),
    ):
        page.goto("about:blank")
        open_page(page, f"https://{site.get_address(name)}{path.format(key)}")
        assert page.evaluate("location.pathname + location.hash") == f"/resident#{key}"


def test_page_fails_over_from_its_paused_operator(site, page, resident):
    open_page(page, resident.link)
    with pause_processes(site.cluster, "operator-0"):
        withdraw_consent(page)
    assert resident.get_record().is_revoked


def test_browser_rejects_a_certificate_that_is_not_public(site, page):
    with pytest.raises(Exception, match=r"CERT_AUTHORITY_INVALID|UNKNOWN_ISSUER|0x805A1FF3"):
        page.goto(site.format_link("r0").replace("operator-0.localhost", "127.0.0.1"))


def test_page_connects_again_when_every_operator_drops_it(page, resident):
    open_page(page, resident.link)
    page.evaluate(DROP_FIRST_CONNECTIONS_SCRIPT)
    withdraw_consent(page)
    assert len(resident.get_record().changes) == 1


@pytest.mark.parametrize(
    ("grant_time_ms", "expected"),
    [(1, "spent 50% of your allowance"), (3, "spent 50% of your present allowance")],
)
def test_study_before_a_grant_is_named_as_a_share_of_the_present_allowance(
    page, resident, grant_time_ms, expected
):
    open_page(page, resident.link)
    study = {"name": "A", "researcher": "B", "purpose": "C", "submitted_at_ms": 2}
    study |= {"refused_index": None, "epsilon_charged": 2, "charged_fraction": 0.5}
    script = """async (record) => {
      const url = new URL("resident_studies.js", document.querySelector("script[src]").src);
      (await import(url)).showStudies(record, { institutions: [], purposes: [] });
    }"""
    page.evaluate(
        script, {"studies": [study], "changes": [{"action": "grant", "time_ms": grant_time_ms}]}
    )
    expect(page.locator("#studies")).to_contain_text(expected)


def test_refusal_is_explained(page, resident):
    open_page(page, resident.link)
    page.evaluate(REFUSE_SCRIPT)
    click_buttons(page, "Withdraw my consent", "Yes, withdraw")
    expect(page.get_by_role("alert")).to_contain_text("This attempt changed nothing")


def test_withdrawal_without_a_majority_can_be_repeated(site, page, resident):
    with site.kill_operators("operator-1", "operator-2"):
        page.goto(resident.link)
        click_buttons(page, "Withdraw my consent", "Yes, withdraw")
        expect(page.get_by_role("alert")).to_contain_text(
            "We could not confirm this, because the service is down"
        )
    click_buttons(page, "Yes, withdraw")
    expect_status(page, "Your consent is withdrawn")


def test_yearly_increase_is_off_until_chosen_and_the_page_shows_the_total(page, resident):
    open_page(page, resident.link)
    click_buttons(page, "Change my choices")
    expect(page.get_by_role("radio", name="No, it stays")).to_be_checked()
    page.get_by_role("radio", name="Yes, every year").check()
    click_buttons(page, "Review my choices")
    expect(page.get_by_role("alert").first).to_contain_text("grows every year from now on")
    expect(page.locator("#reviewed-rule")).to_contain_text("Ten of them bring your total")
    click_buttons(page, "Save and consent")
    expect_status(page, "Your choices are saved")
    record = resident.get_record()
    assert round((record.rule.next_increase_at_ms - record.time_ms) / 86_400_000) == 365

    resident.change_rule(yearly_epsilon=100, next_increase_at_ms=record.time_ms - 2 * 86_400_000)
    wait_until(lambda: resident.get_record().rule.epsilon_allowance > 100)
    rule = resident.get_record().rule
    page.reload()
    expect(page.locator("#yearly-total")).to_contain_text(f"epsilon {rule.epsilon_allowance:.0f}.")
    click_buttons(page, "Change my choices")
    save_choices(page)
    assert resident.get_record().rule == rule


def test_replaced_link_says_so_and_the_new_one_lists_the_replacement(site, page, resident):
    resident_id = resident.revoke_consent().resident_id
    link, _ = replace_link(site.cluster.layout.get_data_directory("node-0"), resident_id)
    open_page(page, f"{resident.link.partition('#')[0]}#{link.partition('#')[2]}", "withdrawn")
    click_buttons(page, "Consent again")
    save_choices(page)
    click_buttons(page, "Back to my overview")
    expect(page.locator("#link-replacements")).to_contain_text("given again with the new link")
    open_page(page, resident.link, "This link has been replaced")
    expect_status(page, "has been given again with the new link")
    expect(get_button(page, "Withdraw my consent")).to_be_hidden()
