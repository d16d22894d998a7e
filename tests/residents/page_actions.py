"""What a resident does on the page."""

from playwright.sync_api import expect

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
