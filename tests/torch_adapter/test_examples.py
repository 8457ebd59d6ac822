"""The examples, under the launcher."""

import difflib
import importlib
import math
import os
import re
import subprocess
import sys
from functools import partial
from pathlib import Path

import pytest
import torch

from epochfence.testing.cluster import Cluster

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples"
UNIFORM_LOSS = math.log(256)


def run_example(directory, options, script, *arguments):
    launcher = [sys.executable, "-m", "epochfence", "run", "--max-restarts=0", *options]
    result = subprocess.run(
        [*launcher, "--", sys.executable, EXAMPLE_DIRECTORY / script, *arguments],
        cwd=directory,
        env={**os.environ, "OMP_NUM_THREADS": "1"},
        capture_output=True,
        text=True,
        timeout=240,
    )
    assert result.returncode == 0, result.stderr
    return result.stdout


def test_transformer_learns_with_two_contributors_and_a_spare(tmp_path):
    options = ["--groups=3", "--contributors=2"]
    output = run_example(tmp_path, options, "train_transformer.py", "--steps=50", "--batch-size=4")
    assert re.search(rf"step 50: batch \d+, loss [\d.]+, 2 groups, {49 * 2 * 4} samples", output)
    (loss,) = set(re.findall(r"saved step 50: validation loss ([\d.]+)", output))
    assert float(loss) < 0.6 * UNIFORM_LOSS


def test_sharded_transformer_learns(tmp_path):
    output = run_example(tmp_path, ["--groups=2", "--group-size=2"], "train_fsdp.py", "--steps=10")
    losses = re.findall(r"saved step 10: validation loss ([\d.]+)", output)
    assert len(losses) == 2
    assert losses[0] == losses[1]
    assert float(losses[0]) < 0.75 * UNIFORM_LOSS


def test_plot_loss_repeats_the_recorded_batches_in_a_plain_loop(tmp_path, monkeypatch, request):
    pytest.importorskip("matplotlib")
    monkeypatch.syspath_prepend(EXAMPLE_DIRECTORY)
    example = importlib.import_module("plot_loss")
    job = example.run_job(tmp_path / "job", step_count=4, kill_steps=())
    request.addfinalizer(partial(torch.set_default_dtype, torch.get_default_dtype()))
    torch.set_default_dtype(torch.float64)
    torch.manual_seed(0)
    plain = example.train_plain_loop(example.LanguageModel(), job.batch_indexes, is_reversed=False)
    assert example.compute_distance(job, plain) < example.MAX_DISTANCE
    example.plot_runs(job, job, plain, plain, tmp_path / "loss.png")
    assert (tmp_path / "loss.png").stat().st_size


def test_port_of_the_ddp_script_changes_at_most_ten_lines():
    versions = [
        [line for line in (EXAMPLE_DIRECTORY / name).read_text().splitlines() if line]
        for name in ("train_gpt_ddp.py", "train_gpt.py")
    ]
    hunks = difflib.SequenceMatcher(None, *versions).get_opcodes()
    line_count = sum(max(b - a, d - c) for kind, a, b, c, d in hunks if kind != "equal")
    assert 0 < line_count <= 10


def test_ddp_script_and_its_port_reach_a_similar_loss(tmp_path):
    arguments = ("--steps=20", "--width=32")
    torchrun = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--nproc-per-node=2"]
    ddp_command = [*torchrun, "--local-addr=127.0.0.1", EXAMPLE_DIRECTORY / "train_gpt_ddp.py"]
    output = subprocess.check_output([*ddp_command, *arguments], cwd=tmp_path, text=True)
    (tmp_path / "model.pt").unlink()
    output += run_example(tmp_path, ["--groups=2"], "train_gpt.py", *arguments)
    ddp_loss, loss = map(float, re.findall(r"step 20: .* validation loss ([\d.]+)", output))
    assert loss == pytest.approx(ddp_loss, rel=0.03) and loss < 0.85 * UNIFORM_LOSS
    assert (tmp_path / "model.pt").exists()


def test_tensorboard_has_every_step_although_the_first_group_is_lost(tmp_path):
    from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

    command = [sys.executable, str(EXAMPLE_DIRECTORY / "train_tensorboard.py"), "--steps=100000"]
    command += ["--batch-size=2", f"--log-dir={tmp_path}/runs"]
    options = {"command": command, "environment": {"OMP_NUM_THREADS": "1"}}
    with Cluster(tmp_path, group_count=3, **options) as cluster:
        cluster.start_all()
        cluster.wait_for_groups(range(3), timeout=120)
        cluster.kill(*cluster.get_members(0))
        # The epoch's first step may adopt an update with the lost group's batch.
        last_step = cluster.wait_for_groups([1, 2]).saved_step + 1
        cluster.wait_for_step(last_step + 2)
        cluster.terminate(*cluster.get_members(1, 2))
        assert cluster.wait_for_exit(*cluster.get_members(1, 2)) == [0, 0]
    values = {"loss": {}, "tokens": {}}
    for path in (tmp_path / "runs").iterdir():
        run = EventAccumulator(str(path)).Reload()
        for tag in run.Tags()["scalars"]:
            for event in run.Scalars(tag):
                assert values[tag].setdefault(event.step, event.value) == event.value
    assert values["loss"].keys() >= set(range(1, last_step + 1))
    assert (max(values["tokens"].values()), values["tokens"][last_step]) == (3 * 128, 2 * 128)
