"""Phone-sized browsers that check certificates, and trust one test authority in addition."""

import os
import shutil
import subprocess

import pytest

from tests.residents.public_site import PUBLIC_AUTHORITY

pytest.register_assert_rewrite("tests.residents.page_actions")

_EXECUTABLE_NAMES = {
    "chromium": ("chromium", "chromium-browser", "google-chrome"),
    "firefox": ("firefox-esr", "firefox"),
}


def create_trust_store(directory, authority):
    directory.mkdir(parents=True)
    command = ["certutil", "-d", f"sql:{directory}"]
    subprocess.run([*command, "-N", "--empty-password"], check=True)
    subprocess.run(
        [*command, "-A", "-n", "test", "-t", "C,,"], input=authority.certificate_der, check=True
    )


@pytest.fixture(scope="module", params=_EXECUTABLE_NAMES)
def browser(request, tmp_path_factory):
    """Resolves no host name but *.localhost, so its own services contact nothing."""
    executable_path = next(filter(None, map(shutil.which, _EXECUTABLE_NAMES[request.param])), None)
    if executable_path is None or shutil.which("certutil") is None:
        pytest.skip(f"needs {request.param} and certutil on PATH")
    from playwright.sync_api import expect, sync_playwright

    expect.set_options(timeout=60_000)
    home_directory = tmp_path_factory.mktemp("browser")
    store_directory = home_directory / ".pki" / "nssdb"
    create_trust_store(store_directory, PUBLIC_AUTHORITY)
    options = {
        "executable_path": executable_path,
        "downloads_path": tmp_path_factory.mktemp("downloads"),
        "env": {**os.environ, "HOME": str(home_directory)},
    }
    with sync_playwright() as playwright:
        if request.param == "chromium":
            rules = "MAP *.localhost 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"
            arguments = ["--disable-quic", f"--host-resolver-rules={rules}"]
            browser = playwright.chromium.launch(args=arguments, **options)
        else:
            preferences = {"network.dns.disabled": True, "network.proxy.type": 0}
            browser = playwright.firefox.launch_persistent_context(
                store_directory, channel="moz-firefox", firefox_user_prefs=preferences, **options
            ).browser
        browser.download_directory = options["downloads_path"]
        yield browser
        browser.close()


@pytest.fixture
def page(browser):
    """A page that fails its test on any script error or policy violation."""
    is_chromium = browser.browser_type.name == "chromium"
    context = browser.new_context(
        viewport={"width": 360, "height": 740},
        is_mobile=is_chromium,
        has_touch=is_chromium,
        timezone_id="America/New_York",
    )
    page = context.new_page()
    errors = []
    page.on("pageerror", lambda error: errors.append(str(error)))
    page.on("console", lambda m: "Content Security Policy" in m.text and errors.append(m.text))
    yield page
    context.close()
    # Firefox reports a request to a stopped operator as a page error.
    assert not [error for error in errors if "CORS request did not succeed" not in error]
