"""A shrink is complete only once the stripes of its removed groups are copied."""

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
