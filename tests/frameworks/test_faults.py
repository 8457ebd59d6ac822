"""Through aborts, a kill, a heal, a rollback and a resume, a job equals the plain framework."""

import json
from collections import Counter

import pytest
import torch
from frameworks import faulty_job, programs
from frameworks.faulty_job import FaultyJob

each_framework = pytest.mark.parametrize("framework", programs.PROGRAMS)
TOLERANCES = {"float32": 1e-4, "mixed": 0.02, "bfloat16": 0.1}


def list_checkpoint_files(directory):
    paths = (path.relative_to(directory) for path in directory.rglob("*") if path.is_file())
    return sorted(
        path.name if path.suffix == ".ckpt" else str(path)
        for path in paths
        if ".epochfence-writes" not in path.parts and path.suffix not in (".csv", ".yaml")
    )


def assert_equal_to_reference(job, precision="float32"):
    job.run_reference()
    directory, tolerance = job.directory, TOLERANCES[precision]
    *actual, expected = (torch.load(directory / f"{n}.pt").float() for n in (0, 1, 2, "reference"))
    initial = torch.nn.utils.parameters_to_vector(programs.Run(None).create_model().parameters())
    assert all(weights.equal(actual[0]) for weights in actual)
    error = ((actual[0] - expected).norm() / (expected - initial).norm()).item()
    print(f"relative error of {job.framework} in {precision}: {error:.2g}")
    assert error < tolerance

    records = [record for record in job.read_records() if record[2] not in ("saved", "mismatch")]
    logged = {(kind, step): values for _, _, kind, step, values in records}
    reference = {(kind, step): values for _, _, kind, step, values in job.read_records("reference")}
    assert logged.keys() == reference.keys()
    for key, values in reference.items():
        assert logged[key] == {
            name: value if isinstance(value, str | int) else pytest.approx(value, rel=tolerance)
            for name, value in values.items()
        }, key
    files = list_checkpoint_files(directory / "output")
    assert files == list_checkpoint_files(directory / "reference") != []
    return records


@each_framework
@pytest.mark.parametrize(
    ("precision", "is_speculative"), [*((name, False) for name in TOLERANCES), ("float32", True)]
)
def test_job_with_aborts_a_kill_and_a_heal_equals_the_framework(
    tmp_path, framework, precision, is_speculative
):
    options = {"speculative_callbacks": is_speculative}
    job = FaultyJob(tmp_path, framework, precision=precision, options=options)
    job.run_with_faults()
    records = assert_equal_to_reference(job, precision)
    sizes = list(map(len, job.list_saved_batches()))
    assert (len(sizes), sizes[faulty_job.RESTART_STEP - 1], sizes[-1]) == (35, 2, 3)
    mismatches = {record[3] for record in job.read_records() if record[2] == "mismatch"}
    assert mismatches == set(faulty_job.MISMATCH_STEPS)
    assert max(Counter(tuple(record[1:4]) for record in records).values()) == 1
    assert sum(record[2] == "main" for record in records) == (framework == "accelerate")


@each_framework
def test_early_stopping_counts_through_a_heal_and_a_rollback(tmp_path, framework):
    job = FaultyJob(tmp_path, framework, epoch_count=9, evaluation_limit=7)
    job.run_with_faults(has_rollback=True)
    assert len(job.list_saved_batches()) == 35
    assert_equal_to_reference(job)


@each_framework
def test_killed_job_resumes_with_a_spare_and_finished_job_runs_again(tmp_path, framework):
    job = FaultyJob(tmp_path, framework, epoch_count=4, fatal_step=7)
    job.resume_job(expected_code=-9)
    assert 7 <= len(job.list_saved_batches()) < 20
    del job.keywords["fatal_step"]
    for _ in range(2):
        (tmp_path / "0.pt").unlink(missing_ok=True)
        job.resume_job(contributors=2)  # An epoch keeps its steps.
    assert_equal_to_reference(job)


def test_decision_of_one_group_stops_all_and_the_latest_step_is_written(tmp_path):
    job = FaultyJob(tmp_path, "transformers")
    job.group_keywords[1] = {"evaluation_limit": 2}
    job.resume_job()
    state = json.loads((tmp_path / "output" / "trainer_state.json").read_text())
    assert 10 <= state["global_step"] == len(job.list_saved_batches()) < 15
