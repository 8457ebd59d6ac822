import re
import shutil
from pathlib import Path

from monitoring.monitored_job import parse_metrics, send_request, wait_until

from epochfence.monitoring.advice import GROUP_STATE_TEXTS, STALL_ADVICE, STALL_TITLES
from epochfence.monitoring.metrics import COUNTER_DESCRIPTIONS, encode_metrics
from epochfence.monitoring.summary import GROUP_STATES, STALL_KINDS, create_summary
from epochfence.protocol.status import Status
from epochfence.quorum.state import Counter

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"


def encode_status(status):
    return encode_metrics(status, create_summary(status))


def test_series_count_does_not_grow_with_the_job(create_initial_status):
    small, large = (parse_metrics(encode_status(create_initial_status(n))) for n in (4, 2048))
    assert small.keys() == large.keys()
    assert large["epochfence_groups absent"] == 2048


def test_every_metric_field_and_state_is_documented(create_initial_status):
    manual = (DOCS_DIRECTORY / "monitoring.md").read_text()
    metrics = re.findall(
        r"# TYPE epochfence_(\w+)", encode_status(create_initial_status(4)).decode()
    )
    names = [*metrics, *Status.__struct_fields__, *GROUP_STATES]
    assert [name for name in names if f"`{name}`" not in manual] == []
    assert COUNTER_DESCRIPTIONS.keys() == set(Counter)


def test_every_stall_kind_has_advice():
    manual = (DOCS_DIRECTORY / "stalls.md").read_text()
    assert [kind for kind in STALL_KINDS if f"### `{kind}`" not in manual] == []
    assert STALL_ADVICE.keys() == STALL_TITLES.keys() == set(STALL_KINDS)
    assert GROUP_STATE_TEXTS.keys() == set(GROUP_STATES)


def test_goodput_excludes_spares(job):
    job.start_service(3, "--contributors", "2")
    for group in range(3):
        job.start_member(group)
    job.wait_for_training(3)
    metrics = job.fetch_metrics()
    assert metrics["epochfence_contributed_batches_total"] == 2 * metrics["epochfence_saved_step"]
    assert (metrics["epochfence_groups training"], metrics["epochfence_groups spare"]) == (2, 1)
    assert metrics["epochfence_compute_max_seconds"] >= 0.05


def test_health_passes_during_a_stall_and_a_heal(job):
    job.start_service(2)
    members = [job.start_member(group) for group in range(2)]
    job.wait_for_training(2)
    members[1].kill()
    members[1].wait()
    wait_until(lambda: job.fetch_metrics()["epochfence_stalled below_minimum"])
    assert send_request(f"{job.url}/healthz")[0] == 200

    shutil.rmtree(job.directory / "members" / "group-1")
    job.start_member(1, EPOCHFENCE_HEAL_RATE_LIMIT="20000")
    wait_until(lambda: job.fetch_metrics()["epochfence_transfer_remaining_bytes"])
    assert job.fetch_metrics()["epochfence_groups healing"] == 1
    assert send_request(f"{job.url}/healthz")[0] == 200
