"""Runs the product with one safety rule patched out, and expects the checker to notice."""

import sys
from collections.abc import Callable
from pathlib import Path

import pytest
from checker.recorded_runs import SERVICE_OPTIONS, WORKLOAD, replace_last_group

from epochfence.testing.checker import check_history
from epochfence.testing.cluster import Cluster

SCRIPT = str(Path(__file__).with_name("defective_process.py"))
SERVICE_OPTIONS_BY_DEFECT = {"change_shares_in_every_step": {"batches_per_step": 6}}


def run_steps(cluster: Cluster) -> None:
    cluster.wait_for_step(12)


def wait_for_early_commit(cluster: Cluster) -> None:
    """The groups that were passed over fail, so the job may not get far."""
    cluster.wait_until(lambda status: status.counters["removals"] or (status.saved_step or 0) > 50)


def wait_for_unhealed_admission(cluster: Cluster) -> None:
    learner = cluster.get_members(2)
    cluster.kill(*learner)
    cluster.wait_for_groups(range(2))
    cluster.restart(*learner, wipe=True)
    cluster.wait_until(lambda status: status.counters["checksum_mismatches"])


@pytest.mark.parametrize(
    ("defect", "run_job", "promise", "text"),
    [
        ("commit_without_all_acknowledgements", wait_for_early_commit, "P1", "acknowledge"),
        ("skip_rollback", run_steps, "P1", "step 3 differs from the state recomputed"),
        ("double_gradient", run_steps, "P1", "step 1 differs from the state recomputed"),
        ("admit_without_checksum_match", wait_for_unhealed_admission, "P2", "entered epoch"),
        ("start_epoch_with_open_transfer", replace_last_group, "P4", "was open"),
        ("rebuild_epoch_for_transfer", replace_last_group, "P6", "with the same processes"),
        ("change_inputs_without_a_declaration", run_steps, "P6", "inputs changed"),
        ("change_shares_in_every_step", run_steps, "P6", "speeds differ"),
        ("skip_stripes", run_steps, "P7", "did not sync stripe"),
        ("skip_batch", run_steps, "P8", "skips"),
        ("drop_rejected_batch", run_steps, "P8", "skips 1 batches"),
    ],
)
def test_defect_is_reported(
    tmp_path: Path, defect: str, run_job: Callable[[Cluster], None], promise: str, text: str
) -> None:
    with Cluster(
        tmp_path,
        group_count=3,
        workload=WORKLOAD,
        command=[sys.executable, SCRIPT, defect, "worker"],
        service_command=[sys.executable, SCRIPT, defect, "serve"],
        service_options=SERVICE_OPTIONS | SERVICE_OPTIONS_BY_DEFECT.get(defect, {}),
        environment={"EPOCHFENCE_HEAL_RATE_LIMIT": "2000000"},
    ) as cluster:
        cluster.start_all()
        cluster.wait_until(lambda status: len(status.groups) == 3 and status.saved_step)
        run_job(cluster)
    violations = check_history(cluster.history_directory).violations
    assert any(v.promise == promise and text in v.text for v in violations), violations
