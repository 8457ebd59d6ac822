"""What `resize` derives from the result of an earlier shrink."""

import pytest
from msgspec.structs import replace
from scenarios.scripted_job import recover_job

from epochfence.cli import resize


def test_repeated_shrink_with_another_minimum_waits_for_the_copies(monkeypatch):
    status, calls = replace(recover_job(4, 2).get_status(), is_surplus_needed=True), []
    monkeypatch.setattr(resize, "fetch_recovered_status", lambda *_: status)
    monkeypatch.setattr(resize, "execute_operation", lambda *_: calls.append("resize"))
    monkeypatch.setattr(resize, "_wait_for_copies", lambda *_: calls.append("wait"))
    resize.resize_job("127.0.0.1:1", groups=4, min_replicas=3)
    assert calls == ["resize", "wait"]


@pytest.mark.parametrize(("size", "groups", "expected"), [((3, 3), 7, 4), ((5, 5), 6, 5)])
def test_growth_keeps_a_minimum_above_the_majority_a_majority(monkeypatch, size, groups, expected):
    status, requests = recover_job(*size).get_status(), []
    monkeypatch.setattr(resize, "fetch_recovered_status", lambda *_: status)
    monkeypatch.setattr(resize, "execute_operation", lambda *values: requests.append(values[3]))
    resize.resize_job("127.0.0.1:1", groups=groups)
    assert [request.min_replicas for request in requests] == [expected]
