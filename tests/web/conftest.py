import threading

import pytest

from tests.web.browser import CHROMIUM, DRIVER, Page
from tests.web.stand_in import Coordinator


@pytest.fixture(scope="module")
def browser():
    if not (CHROMIUM and DRIVER):
        pytest.skip("chromium and chromedriver are not on the path")
    with Page() as page:
        yield page


@pytest.fixture
def page(browser):
    """A test fails if the page throws, or breaks its content security policy."""
    yield browser
    for key in "draft", "unsettled":
        browser.execute_script("try { sessionStorage.removeItem(arguments[0]) } catch {}", key)
    browser.get("about:blank")
    assert [entry for entry in browser.get_log("browser") if entry["source"] != "network"] == []


@pytest.fixture
def coordinator():
    with Coordinator() as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.events.is_closed = True
        server.shutdown()
