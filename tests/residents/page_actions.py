"""What a resident does on the page."""

import contextlib
import zoneinfo

import msgspec
from playwright.sync_api import expect

from choiceledger.api.receipts import verify_receipt
from choiceledger.transport.credentials import Credentials
from tests.cluster.harness import wait_until

RECORD_TEXTS_SCRIPT = """() => {
  window.texts = new Set();
  const observer = new MutationObserver(() => window.texts.add(document.body.innerText));
  observer.observe(document.body, { childList: true, subtree: true });
}"""


def expect_status(page, text):
    expect(page.get_by_role("status")).to_contain_text(text)


def open_page(page, link, heading="Your consent is active"):
    page.goto(link)
    expect_status(page, heading)


def get_button(page, name):
    return page.get_by_role("button", name=name)


def click_buttons(page, *names):
    for name in names:
        page.wait_for_selector(".guarded", state="detached")
        get_button(page, name).click()


def save_choices(page):
    click_buttons(page, "Review my choices", "Save and consent")
    expect_status(page, "Your choices are saved")


def withdraw_consent(page, heading="Your consent is withdrawn"):
    click_buttons(page, "Withdraw my consent", "Yes, withdraw")
    expect_status(page, heading)


def assert_no_horizontal_scroll(page):
    assert page.evaluate("document.documentElement.scrollWidth") <= page.viewport_size["width"]


TIME_ZONE = zoneinfo.ZoneInfo("America/New_York")
REFUSE_SCRIPT = """() => {
  window.fetch = async () => Response.json({ error: { code: "refused" } }, { status: 503 });
}"""


def grant_unchecked(resident, **changes):
    """Save a rule as release 0.1 allowed."""
    record = resident.get_record()
    resident.grant_consent(msgspec.structs.replace(record.rule, **changes), record.version)


def download_statement(site, page, button_name):
    """Playwright has no event for Firefox's download of a blob, so this waits for the file."""
    directory = page.context.browser.download_directory

    def read_files():
        with contextlib.suppress(FileNotFoundError):  # A browser renames a finished download.
            return {text for p in directory.iterdir() if (text := p.read_bytes()).endswith(b"}")}
        return set()

    previous_contents = read_files()
    click_buttons(page, button_name)
    [content] = wait_until(lambda: read_files() - previous_contents)
    credentials = Credentials.load(site.cluster.layout.get_credentials_directory("auditor"))
    return verify_receipt(content, credentials.authority_der)[1]
