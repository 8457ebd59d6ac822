"""Data that earlier releases stored opens whole. `stored_data/create_archive.sh` describes it."""

import shutil
import sys
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest
from durability.stored_data import member
from jobs.support import read_events

from epochfence.checkpoint.export import export_from_disks, load_export
from epochfence.errors import ConfigurationError
from epochfence.protocol.records import CommitRecord, EpochRecord, TermRecord
from epochfence.protocol.schedule import BatchPosition
from epochfence.quorum.log import ServiceLog
from epochfence.testing.checker import check_history

GROUP_SIZE = 2
EXPORTED_STEP, LAST_STEP, RESUMED_STEP = 5, 9, 14
VERSIONS = ("0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0")


@pytest.fixture(params=VERSIONS)
def directory(request, tmp_path) -> Path:
    archive_path = Path(member.__file__).with_name(f"version-{request.param}.tar.xz")
    shutil.unpack_archive(archive_path, tmp_path)
    return tmp_path


def get_saved_batches(directory: Path) -> dict[int, list[int]]:
    batches: dict[int, list[int]] = {}
    for event in read_events(directory, "saved"):
        assert batches.setdefault(event.index, event.batches) == event.batches
    return batches


def compute_weights(directory: Path, rank: int, final_step: int) -> np.ndarray:
    """A plain loop over the batches of the saved steps."""
    state, batches = member.create_state(rank), get_saved_batches(directory)
    for step in range(1, final_step + 1):
        member.apply_update(state, member.compute_gradients(state, np.mean(batches[step])), step)
    return state["weights"]


def check_export(directory: Path, name: str, step: int):
    for rank in range(GROUP_SIZE):
        state = member.create_state(rank)
        info = load_export(directory / name, rank, state)
        assert info.step == state["update_count"] == step
        np.testing.assert_allclose(state["weights"], compute_weights(directory, rank, step), 1e-12)
    return info


def test_killed_job_resumes_to_the_expected_weights(directory, workspace):
    arguments = ("--groups=3", f"--group-size={GROUP_SIZE}", "--data-dir=data")
    stored_events = read_events(directory, "saved")
    workspace.run_command("run", *arguments, "--", sys.executable, member.__file__, RESUMED_STEP)
    new_events = read_events(directory, "saved")[len(stored_events) :]
    assert {event.index for event in new_events} == set(range(LAST_STEP + 1, RESUMED_STEP + 1))
    for event in new_events:
        expected = compute_weights(directory, event.rank, event.index)
        np.testing.assert_allclose(event.weights, expected, 1e-12)
    batches = [batch for row in get_saved_batches(directory).values() for batch in row]
    assert len(set(batches)) == len(batches)


def test_service_log_has_the_last_saved_step(directory):
    """A resumed job does not show this, since it also recovers without the log."""
    with closing(ServiceLog(directory / "data/service")) as log:
        records = {type(record): record for record in log.initial_records}
    assert records[CommitRecord].value.step == LAST_STEP
    assert records[EpochRecord].groups == (0, 1)
    assert records[TermRecord].term == records[EpochRecord].term


def test_update_log_replays_to_the_last_saved_step(directory):
    with pytest.raises(ConfigurationError, match=f"last checkpoint is of step {EXPORTED_STEP}"):
        export_from_disks([directory / "data"], directory / "replayed")
    export_from_disks([directory / "data"], directory / "replayed", member.apply_update)
    assert check_export(directory, "replayed", LAST_STEP).batch_position == BatchPosition(21)


@pytest.mark.parametrize("directory", VERSIONS[1:], indirect=True)
def test_export_loads_with_its_batch_position(directory, request):
    saved = get_saved_batches(directory)
    consumed = {batch for step in range(1, EXPORTED_STEP + 1) for batch in saved[step]}
    pending = tuple(sorted(set(range(max(consumed))) - consumed))
    info = check_export(directory, "export", EXPORTED_STEP)
    is_format_1 = request.node.callspec.params["directory"] == "0.2.0"
    position = info.get_batch_position(allow_unverified=is_format_1)
    assert position == BatchPosition(len(consumed), pending)


@pytest.mark.parametrize("directory", ["0.1.0"], indirect=True)
def test_export_loads_and_warns_of_its_unrecorded_pending_batches(directory, caplog):
    info = check_export(directory, "export", EXPORTED_STEP)
    assert (info.batch_count, info.pending_batch_indexes) == (13, None)
    assert info.get_batch_position(allow_unverified=True) == BatchPosition(13)
    assert "does not record its pending batches" in caplog.text


def test_history_passes_the_checker(directory):
    report = check_history(directory / "history", is_interrupted=True)
    assert not report.list_failures() and report.steps[-1].step == LAST_STEP
