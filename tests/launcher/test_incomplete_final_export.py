"""The repeated command of a finished job replaces a final export that has lost files."""

import os
import sys

import pytest
from launcher.test_restored_backup import SCRIPT

from epochfence.checkpoint.file import get_rank_path, read_export


@pytest.mark.parametrize(
    ("deleted_ranks", "truncated_ranks"), [([0], []), ([1], []), ([0, 1], []), ([], [1])]
)
def test_incomplete_final_export_is_written_again(workspace, deleted_ranks, truncated_ranks):
    options = ("--groups=1", "--group-size=2", "--data-dir=data", "--export-dir=exports")
    command = ("run", *options, "--", sys.executable, "-c", SCRIPT, 2, 1)
    workspace.run_command(*command)
    output = workspace.directory / "exports/final-step-2"
    for rank in deleted_ranks:
        get_rank_path(output, rank).unlink()
    for path in (get_rank_path(output, rank) for rank in truncated_ranks):
        os.truncate(path, path.stat().st_size - 1)
    workspace.run_command(*command)
    assert [read_export(output, rank)[0]["weights"][0] for rank in range(2)] == [2, 2]
    assert len(list(output.parent.glob("abandoned-*/rank-*"))) == 2 - len(deleted_ranks)
