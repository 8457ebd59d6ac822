"""The machines of a pool in the terminal, the metrics and the dashboard."""

import msgspec
import pytest
from msgspec.structs import replace
from rich.console import Console

from epochfence.monitoring.metrics import encode_metrics
from epochfence.monitoring.summary import create_summary
from epochfence.monitoring.terminal import render_status
from epochfence.protocol.pool import MachineStatus

REASON = "a <b>noisy</b> [red]fan"
MACHINES = (
    MachineStatus("a1", "10.0.0.1", "node-1", "east/3", "training", 0, "rank 0 of group 0"),
    MachineStatus("b2", "10.0.0.2", "node-2", "east/4", "cordoned", None, "", "operator", REASON),
)


def test_terminal_lists_a_cordon_with_its_literal_reason(create_initial_status, capsys):
    Console(width=200).print(render_status(replace(create_initial_status(1), machines=MACHINES)))
    output = capsys.readouterr().out
    assert output.index(REASON) < output.index("rank 0 of group 0")


def test_metrics_count_states_and_cordons(create_initial_status):
    status = replace(create_initial_status(1), machines=MACHINES)
    lines = encode_metrics(status, create_summary(status)).decode().splitlines()
    assert 'epochfence_machines{state="training"} 1.0' in lines
    assert 'epochfence_machines{state="spare"} 0.0' in lines
    assert 'epochfence_cordons{kind="operator"} 1.0' in lines
    assert [line for line in lines if line.startswith("epochfence_machine{")] == [
        'epochfence_machine{cordon_kind="",host="10.0.0.1",machine_id="a1",position="0",'
        'state="training"} 1.0',
        'epochfence_machine{cordon_kind="operator",host="10.0.0.2",machine_id="b2",position="",'
        'state="cordoned"} 1.0',
    ]


def test_dashboard_lists_machines_only_for_a_pool(job, page):
    expect = pytest.importorskip("playwright.sync_api").expect
    job.start_service(1)
    page.goto(job.url)
    expect(page.locator("#phase")).not_to_be_empty()
    expect(page.locator("#machines")).to_be_hidden()
    sample = job.fetch_json("/api/dashboard")
    sample["status"]["machines"] = msgspec.to_builtins(MACHINES)
    page.route("**/api/dashboard", lambda route: route.fulfill(json=sample))
    expect(page.locator("#machines tbody tr")).to_contain_text([REASON, "rank 0 of group 0"])
