"""What `resize` derives from the result of an earlier shrink."""

import pytest
from msgspec.structs import replace
from scenarios.runner import ScenarioRunner
from scenarios.scripted_job import recover_job
from scenarios.test_known_omissions import get_status

from epochfence.cli import resize
from epochfence.errors import ConfigurationError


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


def test_growth_does_not_end_the_copies_of_a_shrink():
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=6 min_replicas=2 retained_checkpoints=1
        start A,0,1,2,3,4,5
        save-steps A 0,1,2,3,4,5
        drop 0,1,2 A CheckpointWritten
        resize A 2 2
        wait-result 'is complete'
        resize A 3 2
        wait-result 'is complete'
    """)
    assert get_status(runner).is_surplus_needed
    runner.run_script("""
        release 0,1,2
        disconnect 0 A
        disconnect 1 A
        disconnect 2 A
        wait-released 3,4,5
    """)
    assert not get_status(runner).is_surplus_needed


def test_shrink_fails_if_a_growth_has_added_a_removed_group_again(monkeypatch):
    status = recover_job(4, 2).get_status()
    monkeypatch.setattr(resize, "fetch_recovered_status", lambda *_: status)
    monkeypatch.setattr(resize, "execute_operation", lambda *_: "the resize is complete")
    with pytest.raises(ConfigurationError, match="grown the job from 2 to 4 groups"):
        resize.resize_job("127.0.0.1:1", groups=2)
