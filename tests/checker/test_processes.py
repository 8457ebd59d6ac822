"""Worker processes and the division into tasks change no report."""

import pytest
from checker.recorded_runs import get_event

from epochfence.errors import ConfigurationError
from epochfence.testing.checker import check, check_history, reading


def test_processes_give_the_report_of_one_task(history, tmp_path, monkeypatch):
    get_event(history, "group-1-rank-1", "reply", "Applied")["body"]["checksum"] = "0" * 32
    get_event(history, "group-1-rank-0", "received", "Propose", -1)["body"]["proposal"]["cause"] = (
        ""
    )
    history.write_files(tmp_path)
    monkeypatch.setattr(check, "MIN_BYTES_PER_PROCESS", 1)
    report = check_history(tmp_path, max_process_count=2)
    assert {violation.promise for violation in report.violations} >= {"P1", "P3"}
    monkeypatch.setattr(reading, "MAX_TASK_COUNT", 1)
    assert report == check_history(tmp_path)


def test_worker_error_names_the_line(history, tmp_path, monkeypatch):
    history.get_events("group-1-rank-1").insert(4, {"time": "text"})
    monkeypatch.setattr(check, "MIN_BYTES_PER_PROCESS", 1)
    with pytest.raises(ConfigurationError, match=r"line 5 of .*group-1-rank-1"):
        check_history(history.write_files(tmp_path), max_process_count=2)
