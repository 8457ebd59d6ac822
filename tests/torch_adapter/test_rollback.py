"""The model, the optimizer, its overrides and a prefetching loader follow a rollback."""

import sys
from contextlib import closing

import pytest
from launcher.commands import Workspace, wait_for_steps
from torch_adapter import rollback_worker as worker


def test_rolled_back_job_equals_a_plain_loop_with_the_new_learning_rate(tmp_path):
    run = (
        "run",
        "--groups=2",
        "--data-dir=data",
        "--retained-checkpoints=64",
        "--",
        sys.executable,
        worker.__file__,
    )
    with closing(Workspace(tmp_path)) as workspace:
        launcher = workspace.start_command(*run, LEARNING_RATE=1.0)
        workspace.wait_for_event("saved", index=5)
        launcher.process.terminate()
        launcher.wait_for_exit()
        quorum = workspace.start_command(*run, LEARNING_RATE=0.01).wait_for_address()
        wait_for_steps(quorum, 0, 1)
        workspace.run_command(
            "rollback", f"--quorum={quorum}", "--to-step=0", "--skip-batches=3-8", "--yes"
        )
        rollback = workspace.wait_for_event("rollback", index=0)
        steps = [
            workspace.wait_for_event("saved", job_id=rollback.job_id, index=index)
            for index in range(1, 11)
        ]
    model, optimizer, dataset = worker.create_objects(0.01)
    assert rollback.weight == model.weight[0].tolist()
    for step in steps:
        for index in step.batches:
            inputs = dataset[index * worker.BATCH_SIZE :][: worker.BATCH_SIZE]
            (worker.compute_loss(model, inputs) / len(step.batches)).backward()
        optimizer.step()
        optimizer.zero_grad()
        assert step.weight == pytest.approx(model.weight[0].tolist(), abs=1e-10)
    assert sorted(index for step in steps for index in step.batches) == [0, 1, 2, *range(9, 26)]
