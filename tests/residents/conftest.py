import shutil

import pytest


@pytest.fixture(scope="module")
def browser():
    executable_path = next(
        filter(None, map(shutil.which, ("chromium", "chromium-browser", "google-chrome"))), None
    )
    if executable_path is None:
        pytest.skip("no Chromium is on PATH")
    from playwright.sync_api import sync_playwright

    with sync_playwright() as playwright:
        # The rule keeps the browser's own services from looking up any host.
        arguments = ["--disable-quic", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
        browser = playwright.chromium.launch(executable_path=executable_path, args=arguments)
        yield browser
        browser.close()


@pytest.fixture
def page(browser):
    """A phone-sized page that fails its test on any script error or policy violation."""
    from playwright.sync_api import expect

    expect.set_options(timeout=60_000)
    context = browser.new_context(
        viewport={"width": 360, "height": 740},
        is_mobile=True,
        timezone_id="America/New_York",
        ignore_https_errors=True,  # The browser does not trust the test consortium's authority.
    )
    page = context.new_page()
    errors = []
    page.on("pageerror", errors.append)
    page.on("console", lambda m: "Content Security Policy" in m.text and errors.append(m.text))
    yield page
    context.close()
    assert not errors
