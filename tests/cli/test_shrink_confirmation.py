"""Only the job that was shrunk confirms that its stripes are copied."""

from contextlib import nullcontext
from unittest.mock import Mock

import pytest
from msgspec.structs import replace
from scenarios.scripted_job import recover_job

from epochfence.cli import resize


@pytest.mark.parametrize(
    ("later_job_ids", "is_confirmed"),
    [(["other"], False), ([None, "other"], False), ([None, "job"], True), (["job-r5"], True)],
)
def test_shrink_is_confirmed_only_by_its_own_job(monkeypatch, later_job_ids, is_confirmed):
    status = recover_job().get_status()
    statuses = [status, *(replace(status, job_id=each, group_count=2) for each in later_job_ids)]
    monkeypatch.setattr(resize, "fetch_recovered_status", fetch := Mock(side_effect=statuses))
    monkeypatch.setattr(resize, "execute_operation", lambda *_: "complete")
    with nullcontext() if is_confirmed else pytest.raises(TimeoutError, match="keep their data"):
        resize.resize_job("unused", groups=2)
    assert fetch.call_count == len(statuses)
