"""The example, initial weights, and the configurations that are refused before step 1."""

import json
import re
import sys
from pathlib import Path

from torchtitan_trainer.support import CONFIG_OPTION, EXAMPLE_DIRECTORY

PROGRAM = Path(__file__).with_name("configuration_program.py")
LOAD = "Trainer --checkpoint.enable --checkpoint.load_only"
INITIAL_WEIGHTS = (
    f"{LOAD} --checkpoint.initial_load_path=outputs/stored/step-1 --optimizer.lr=0 "
    "--training.steps=1"
)
EXPECTED_RESULTS = {
    "Trainer --checkpoint.enable": "checkpoint.enable=True would let each group save",
    "Trainer --checkpoint.create_seed_checkpoint": "create_seed_checkpoint=True trains nothing",
    "Trainer --optimizer.early_step_in_backward": "early_step_in_backward=True",
    "Trainer --fault_tolerance.enable": "selects torchft",
    "Trainer --model.converters=quantize.linear.float8": "model.converters=",
    "Trainer --comm.mode=fake_backend": "comm.mode='fake_backend'",
    "Trainer --training.enable_cpu_offload": "enable_cpu_offload=True",
    "Trainer --parallelism.data_parallel_replicate_degree=2": "multiply --groups",
    "CustomStepTrainer": "CustomStepTrainer overrides train_step",
    "CustomScheduleTrainer": "CustomSchedulers overrides step",
    f"{LOAD} --checkpoint.folder=stored": "the loaded checkpoint is at step 1",
    # The job's one group computes 2 samples, but a resize would change that.
    f"{INITIAL_WEIGHTS} --training.global_batch_size=2": "needs --batches-per-step=1, but",
    f"{INITIAL_WEIGHTS} --training.global_batch_size=-1": "step=1, has_stored_weights=True",
}


def run_configurations(workspace, *configurations):
    _, quorum = workspace.start_service(1, "--heartbeat-timeout=60")
    environment = {
        "EPOCHFENCE_QUORUM": quorum,
        "EPOCHFENCE_GROUP": 0,
        "EPOCHFENCE_DATA_DIR": "data",
        # With one thread per core, OpenMP barriers make a step take minutes on a loaded machine.
        "OMP_NUM_THREADS": 1,
    }
    command = (sys.executable, PROGRAM, CONFIG_OPTION, *configurations)
    program = workspace.start_program(*command, environment=environment)
    assert program.process.wait(280) == 0, program.stderr
    return json.loads((workspace.directory / "results.json").read_text())


def test_refusals_initial_weights_and_export(workspace):
    results = run_configurations(workspace, *EXPECTED_RESULTS)
    for configuration, expected in EXPECTED_RESULTS.items():
        assert expected in results[configuration], configuration


def test_example_learns_under_the_launcher(workspace):
    """It has no seed, so the groups' initial weights differ."""
    override = "from torchtitan.models.llama3 import llama3_args as a; a['debugmodel'].dim = 32"
    script = (
        f"import runpy, sys; sys.path[0] = {str(EXAMPLE_DIRECTORY)!r}; import torchtitan_on_cpu; "
        f"{override}; runpy.run_module('train_torchtitan', run_name='__main__')"
    )
    options = ("--groups=2", "--batches-per-step=4", "--max-restarts=0")
    arguments = (
        CONFIG_OPTION,
        "--training.steps=10",
        "--optimizer.lr=0.01",
        "--metrics.disable_color_printing",
    )
    launcher = workspace.start_command(
        "run", *options, "--", sys.executable, "-c", script, *arguments, OMP_NUM_THREADS=1
    )
    assert launcher.process.wait(280) == 0, launcher.stderr
    logs = re.findall(r"step: +(\d+) +loss: +([\d.]+)", launcher.stdout + launcher.stderr)
    assert len(logs) == 4
    (_, first_loss), (_, last_loss) = sorted(set(logs))
    assert float(last_loss) < float(first_loss) - 0.1
