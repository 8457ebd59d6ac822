"""The dashboard in Chromium, against real jobs."""

import re
import shutil

import pytest
from monitoring.monitored_job import EPOCHFENCE, MARKUP_NAME, MEMBER_COMMAND, wait_until

from epochfence.monitoring.access import derive_read_only_credential
from epochfence.monitoring.advice import STALL_ADVICE

TOKEN = "the-token-of-this-test"

expect = pytest.importorskip("playwright.sync_api").expect


def test_dashboard_follows_a_failure_a_heal_and_a_service_restart(job, page):
    service = job.start_service(3)
    page.goto(job.url)
    expect(page.locator("#alert-reason")).to_contain_text("no group has reported")
    members = [job.start_member(group) for group in range(3)]
    expect(page.locator("#group-grid [data-state=training]")).to_have_count(3)
    expect(page.locator("#alert")).to_be_hidden()
    expect(page.locator("#goodput dd").first).to_have_text(re.compile("[1-9]"))
    expect(page.locator("#throughput dd").first).to_have_text(re.compile("[1-9]"))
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
    expect(page.locator("#hosts tbody")).to_contain_text("lost rank 0")
    page.set_viewport_size({"width": 360, "height": 800})
    time_left = page.locator("#transfers td").last
    expect(time_left).to_contain_text(" s")
    box = time_left.bounding_box()
    assert box["x"] + box["width"] <= 360
    page.screenshot(path=job.directory / "phone.png", full_page=True)

    service.kill()
    service.wait()
    expect(page.locator("#headline")).to_have_text("Service unreachable")
    expect(page.locator("main")).to_have_class("stale")
    job.start_service(3)
    expect(page.locator("#job")).to_contain_text("term 2")
    expect(page.locator("#phase")).to_have_text("training")
    expect(page.locator("#incidents tbody")).to_contain_text(re.compile("was down.*lost rank 0"))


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


def test_browser_authenticates_with_the_credential_as_password(job, page):
    job.environment["EPOCHFENCE_TOKEN"] = TOKEN
    job.start_service(2, http_host="0.0.0.0")
    page.goto(job.url.replace("//", f"//operator:{derive_read_only_credential(TOKEN)}@"))
    expect(page.locator("#phase")).to_have_text("stalled")


def test_changed_token_is_not_shown_as_an_outage(job, page):
    job.environment["EPOCHFENCE_TOKEN"] = TOKEN
    service = job.start_service(2, http_host="0.0.0.0")
    page.goto(job.url.replace("//", f"//operator:{derive_read_only_credential(TOKEN)}@"))
    expect(page.locator("#phase")).to_have_text("stalled")
    service.kill()
    service.wait()
    job.environment["EPOCHFENCE_TOKEN"] = "the-token-of-another-job"
    job.start_service(2, http_host="0.0.0.0")
    expect(page.locator("#headline")).to_have_text("This page needs the job's read-only credential")


def test_keyboard_reaches_every_group_and_table(job, page):
    job.start_service(16)
    page.goto(job.url)
    expect(page.locator("#group-grid .cell")).to_have_count(16)
    for key in ("Tab", "Tab", "Tab", "ArrowDown", "ArrowRight"):
        page.keyboard.press(key)
    expect(page.locator("#group-detail")).to_contain_text("Group 5: absent · is not connected")
    page.keyboard.press("End")
    expect(page.get_by_role("option", selected=True)).to_have_accessible_name("Group 15: absent")
    for key in ("Tab", "Tab", "Enter", "Tab", "Tab", "Tab", "End"):
        page.keyboard.press(key)
    expect(page.get_by_role("button", pressed=True)).to_have_text("10 min")
    expect(page.locator("#inactive tbody tr").last).to_be_in_viewport()


def test_finished_run_is_not_shown_as_an_outage(job, page):
    flag_path = job.directory / "finish"
    command = [
        *EPOCHFENCE, "run", "--groups=2", f"--listen={job.quorum}",
        f"--data-dir={job.directory}/data", f"--http=127.0.0.1:{job.http_port}",
        "--", *MEMBER_COMMAND, "weights", "1",
    ]  # fmt: skip
    launcher = job.start_process("run", command, FINISH_FLAG_PATH=str(flag_path))
    job.wait_for_training(2)
    job.start_process("watch", [*EPOCHFENCE, "status", "--watch", "--quorum", job.quorum])
    page.goto(job.url)
    expect(page.locator("#warnings")).to_contain_text("One more failure stalls the job")
    wait_until(lambda: "One more failure" in str(job.read_lines("watch.out")))
    flag_path.touch()
    assert launcher.wait() == 0
    expect(page.locator("#notes")).to_contain_text("The service has exited")
    expect(page.locator("#phase")).to_have_text("finished")
    page.screenshot(path=job.directory / "finished.png")
    wait_until(lambda: "The service has exited" in str(job.read_lines("watch.out")))
    assert "unreachable" not in str(job.read_lines("watch.out"))
