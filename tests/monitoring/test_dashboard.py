"""The dashboard in Chromium, against real jobs."""

import re
import shutil

import pytest
from jobs.support import TIMEOUT_SECONDS
from monitoring.monitored_job import MARKUP_NAME

from epochfence.monitoring.summary import STALL_ADVICE

playwright = pytest.importorskip("playwright.sync_api")
expect = playwright.expect
expect.set_options(timeout=TIMEOUT_SECONDS * 1000)
CHROMIUM_PATH = shutil.which("chromium")
pytestmark = pytest.mark.skipif(CHROMIUM_PATH is None, reason="chromium is not on PATH")


@pytest.fixture(scope="module")
def browser():
    with playwright.sync_playwright() as driver:
        yield driver.chromium.launch(executable_path=CHROMIUM_PATH)


@pytest.fixture
def page(browser, job):
    """A page that must raise no script error and request nothing from another origin."""
    errors, urls = [], []
    with browser.new_context(viewport={"width": 1440, "height": 900}) as context:
        page = context.new_page()
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: urls.append(request.url))
        yield page
    assert errors == []
    assert [url for url in urls if f"127.0.0.1:{job.http_port}/" not in url] == []


def test_dashboard_follows_a_failure_a_heal_and_a_service_restart(job, page):
    service = job.start_service(3)
    page.goto(job.url)
    expect(page.locator("#alert-reason")).to_contain_text("no group has reported")
    members = [job.start_member(group) for group in range(3)]
    expect(page.locator("#group-grid [data-state=training]")).to_have_count(3)
    expect(page.locator("#alert")).to_be_hidden()
    expect(page.locator("#goodput dd").first).to_have_text(re.compile("[1-9]"))
    expect(page.locator("#charts .curve")).to_have_count(2)
    expect(page.locator("#slowest tbody tr")).to_have_count(3)

    members[2].kill()
    members[2].wait()
    expect(page.locator("#epochs")).to_contain_text("group 2 lost rank 0")
    page.locator("#group-grid .cell").nth(2).hover()
    expect(page.locator("#group-detail")).to_contain_text("Group 2: absent")
    shutil.rmtree(job.directory / "members" / "group-2")
    job.start_member(2, EPOCHFENCE_HEAL_RATE_LIMIT="200000")
    expect(page.locator("#transfers tbody")).to_contain_text(re.compile(r"0.1\d+% of 4\.2 MB.*B/s"))

    service.kill()
    service.wait()
    expect(page.locator("#alert-title")).to_have_text("Service unreachable")
    expect(page.locator("main")).to_have_class("stale")
    job.start_service(3)
    expect(page.locator("#job")).to_contain_text("term 2")
    expect(page.locator("#phase")).to_have_text("training")


def test_slow_learner_is_flagged_as_falling_behind(job, page):
    job.start_service(3)
    members = [job.start_member(group) for group in range(3)]
    job.wait_for_training(3)
    members[2].kill()
    members[2].wait()
    job.start_member(2, UPDATE_SECONDS="1")
    page.goto(job.url)
    expect(page.locator("#transfers tbody")).to_contain_text("falling behind")


def test_job_text_is_not_parsed_as_html(job, page):
    job.start_diverging_job()
    page.goto(job.url)
    expect(page.locator("#alert-reason")).to_contain_text(MARKUP_NAME)
    expect(page.locator("#alert-advice")).to_have_text(STALL_ADVICE["checksum_mismatch"])
    expect(page.locator("img[src=x]")).to_have_count(0)


@pytest.mark.parametrize("group_count", [4, 256, 2048])
def test_all_groups_are_visible_without_scrolling(job, page, group_count):
    job.start_service(group_count)
    page.goto(job.url)
    expect(page.locator("#group-grid .cell")).to_have_count(group_count)
    expect(page.locator("#group-grid .cell").last).to_be_in_viewport(ratio=1)
    page.set_viewport_size({"width": 390, "height": 800})
    assert page.evaluate("document.documentElement.scrollWidth") <= 390


def test_browser_authenticates_with_the_token_as_password(job, page):
    job.environment["EPOCHFENCE_TOKEN"] = "secret"
    job.start_service(2, http_host="0.0.0.0")
    page.goto(job.url.replace("//", "//operator:secret@"))
    expect(page.locator("#phase")).to_have_text("stalled")
