import shutil
from contextlib import closing
from urllib.parse import urlsplit

import pytest
from jobs.support import TIMEOUT_SECONDS
from monitoring.monitored_job import MonitoredJob

from epochfence.quorum.machine import QuorumMachine
from epochfence.quorum.settings import QuorumSettings


@pytest.fixture
def job(tmp_path):
    with closing(MonitoredJob(tmp_path)) as job:
        yield job


@pytest.fixture
def create_initial_status():
    """Return a function that gives the status of a service to which no group has connected."""
    return lambda group_count: QuorumMachine(QuorumSettings(group_count, 1), [], 1, 0).get_status()


@pytest.fixture(scope="module")
def browser():
    playwright = pytest.importorskip("playwright.sync_api")
    playwright.expect.set_options(timeout=TIMEOUT_SECONDS * 1000)
    if (chromium_path := shutil.which("chromium")) is None:
        pytest.skip("chromium is not on PATH")
    with playwright.sync_playwright() as driver:
        yield driver.chromium.launch(executable_path=chromium_path)


@pytest.fixture
def page(browser):
    """A page that must raise no script error and request nothing from another origin."""
    errors, urls = [], []
    with browser.new_context(viewport={"width": 1440, "height": 900}) as context:
        page = context.new_page()
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: urls.append(urlsplit(request.url)))
        yield page
    assert errors == []
    assert len({(url.hostname, url.port) for url in urls}) <= 1
