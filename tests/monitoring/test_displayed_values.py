"""What the views show after a rollback, the end of a run, and stalls without a fault."""

from datetime import UTC, datetime

import pytest
from msgspec.structs import replace
from rich.console import Console

from epochfence.monitoring.terminal import render_status
from epochfence.protocol.incidents import Incident, IncidentEntry
from epochfence.protocol.status import CheckpointStatus
from epochfence.quorum.incidents.history import RANKED_HOST_COUNT, IncidentHistory


def test_host_with_the_most_lost_time_is_listed_despite_the_fewest_faults():
    now = datetime.fromtimestamp(1000, UTC)
    incidents = [Incident("fault", now, index, 0, f"host-{index}", "", 0.1) for index in range(6)]
    incidents += [*incidents, Incident("stall", now, 6, 0, "frozen", "", 600)]
    history = IncidentHistory(IncidentEntry(*item) for item in enumerate(incidents))
    hosts = [total.host for total in history.get_summary(1000).hosts]
    assert len(hosts) == RANKED_HOST_COUNT and hosts[-1] == "frozen"


def test_terminal_marks_an_incomplete_checkpoint(create_initial_status, capsys):
    checkpoint = CheckpointStatus(7, "2020-01-01T00:00:00+00:00", "21", is_incomplete=True)
    status = replace(create_initial_status(3), retained_checkpoints=(checkpoint,))
    Console(width=200).print(render_status(status))
    assert "7 (incomplete)" in capsys.readouterr().out


def test_page_of_a_finished_run_with_a_rollback(job, page):
    expect = pytest.importorskip("playwright.sync_api").expect
    job.start_service(3)
    sample = job.fetch_json("/api/dashboard")
    sample["points"] = [[1, 10, 30], [2, 20, 60], [3, 5, 90], [4, 15, 120]]
    sample["status"]["uptime_seconds"] = 4
    sample["summary"] |= {"phase": "finished", "advice": None}
    page.route("**/api/dashboard", lambda route: route.fulfill(json=sample))
    page.goto(job.url)
    expect(page.locator("#phase")).to_have_text("finished")
    # One call, since each poll replaces the shapes.
    curve_bottom, axis_bottom = page.evaluate("""[".curve", ".gridline"]
        .map((selector) => document.querySelector(`#step-chart ${selector}`).getBBox())
        .map((box) => box.y + box.height)""")
    assert curve_bottom <= axis_bottom
    assert not page.locator("#throughput dd").first.inner_text()[0].isdigit()
    page.route("**/api/dashboard", lambda route: route.abort())
    expect(page.locator("#notes")).to_contain_text("last status")
    assert "or the connection is lost" in page.locator("#notes").inner_text()
