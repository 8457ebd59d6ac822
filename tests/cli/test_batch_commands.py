"""`batches` and `rollback --skip-batches` confirm only what takes effect."""

from types import SimpleNamespace

import pytest

from epochfence.cli import batches, requests
from epochfence.cli.errors import CommandError
from epochfence.protocol.records import FailedBatch
from epochfence.transport import client

QUORUM = "127.0.0.1:0"


def create_status(job_id="job", stall_kind=None, batch_indexes=()):
    quarantined = tuple(FailedBatch(index, (0, 1, 2), 3, "hung") for index in batch_indexes)
    return SimpleNamespace(
        job_id=job_id,
        stall_kind=stall_kind,
        stall_reason=stall_kind,
        quarantined_batches=quarantined,
    )


@pytest.fixture
def statuses(monkeypatch):
    """The answers to status requests, in order. Every requeue is accepted."""
    answers = []
    monkeypatch.setattr(client, "fetch_status", lambda *_: answers.pop(0))
    monkeypatch.setattr(batches, "execute_request", lambda *_, **__: "requeued")
    return answers


@pytest.mark.parametrize("stall_kind", ["standby", "recovering"])
def test_list_needs_a_recovered_service(statuses, monkeypatch, stall_kind):
    monkeypatch.setattr(requests, "RECOVERY_TIMEOUT_SECONDS", -1)
    statuses.append(create_status(stall_kind=stall_kind))
    with pytest.raises(CommandError, match=stall_kind):
        batches.manage_batches(QUORUM)


def test_requeue_waits_for_a_recovered_service(statuses):
    quarantining = create_status(batch_indexes=[7])
    statuses += [quarantining, create_status(stall_kind="standby"), quarantining, create_status()]
    batches.manage_batches(QUORUM, requeue=[7])
    assert not statuses


def test_another_job_confirms_no_requeue(statuses):
    statuses += [create_status(batch_indexes=[7]), create_status("other")]
    with pytest.raises(CommandError, match="job other replaced job job"):
        batches.manage_batches(QUORUM, requeue=[7])


def test_second_skipped_range_is_refused(workspace):
    options = ("--to-step=0", "--skip-batches=1-2", "--skip-batches=5-6", f"--quorum={QUORUM}")
    result = workspace.run_command("rollback", *options, exit_code=2)
    assert "--skip-batches is given 2 times" in result.stderr
