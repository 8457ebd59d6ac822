"""The examples, under the launcher."""

import math
import os
import re
import subprocess
import sys
from pathlib import Path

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
