"""A history stays readable after a full disk, and a step's size is independent of the job's."""

import errno
import json
from unittest.mock import Mock, patch

from epochfence.monitoring.history import HistoryWriter
from epochfence.protocol.steps import SavedStep


def test_no_line_follows_a_torn_one(tmp_path):
    writer, write = HistoryWriter(tmp_path, "process"), Mock()
    write.side_effect = [5, OSError(errno.ENOSPC, "full")]
    with patch("epochfence.monitoring.history.os", Mock(write=write)):
        writer.write_event("saved", {})
    writer.write_event("saved", {})
    writer.close()
    assert write.call_count == 2
    assert "saved" not in (tmp_path / "process.jsonl").read_text()


def test_saved_step_has_runs_of_batches(tmp_path):
    groups = [group for group in range(2048) if group != 9]
    batches = dict(zip(groups, [7, *range(100, 2146)], strict=True))
    writer = HistoryWriter(tmp_path, "process")
    writer.write_saved_step(SavedStep(5, 2, "ab", batches))
    writer.close()
    event = json.loads((tmp_path / "process.jsonl").read_text().splitlines()[-1])
    assert event["body"]["batch_runs"] == [[0, 7, 1], [1, 100, 8], [10, 108, 2038]]
