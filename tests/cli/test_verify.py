"""`epochfence verify` on correct, stateful, nondeterministic and failing programs."""

import sys

import pytest
from launcher.commands import EPOCHFENCE, REPOSITORY

PROGRAM = """
import sys, numpy as np
from epochfence import Replica

state = {name: np.random.default_rng().random(8) for name in ("weights", "bias")}
open("output.txt", "a").close()

def apply_update(state, gradients, step_index):
    for name in state:
        state[name] -= gradients[name]

warmup_check = "unchecked" not in sys.argv[1]
with Replica(state, apply_update, data_dir="production", warmup_check=warmup_check) as replica:
    for count, step in enumerate(replica.iter_steps(int(sys.argv[2])), 1):
        gradient = state["weights"] / (2 + step.batch_index) * eval(sys.argv[1])
        replica.submit_gradients({"weights": gradient, "bias": np.ones(8)})
"""


@pytest.mark.parametrize(
    ("options", "factor", "final_step", "exit_code", "expected_text"),
    [
        ("--groups 3 --kill-after 2 --kill-after 5", "1 / step.index", 10**6, 0, "0 to 20 are"),
        ("", "1", 6, 0, "0 to 6 are identical with and without a kill after step 3"),
        ("", "1 / count", 100, 9, "the uninterrupted job was refused"),
        ("", "1 / count ** (step.index > 1)", 100, 9, "the resume after step 7 was refused"),
        ("", "1 / count  # unchecked", 100, 9, "step 8 differs in 1 of 2 tensors: weights\n"),
        (
            "--group-size 2",
            "replica.settings.rank / count  # unchecked",
            100,
            9,
            ": weights (rank 1)\n",
        ),
        ("", "np.random.random()", 100, 10, "step 1 differs"),
        ("", "np.random.random() * (step.index > 9)", 100, 10, "step 10 differs"),
        ("", "1 / (count >= step.index)", 100, 8, "resumed job failed before it saved step 8"),
        ("", "1", 1, 2, "ended after 1 saved steps"),
        ("--kill-after 20", "1", 100, 2, "must be less than --steps=20"),
        ("--timeout 1", "__import__('time').sleep(100)", 100, 7, "within --timeout=1 s"),
    ],
)
def test_verdict(workspace, options, factor, final_step, exit_code, expected_text):
    (workspace.directory / "train.py").write_text(PROGRAM)
    (workspace.directory / "production").mkdir()
    program = (sys.executable, "train.py", factor, final_step)
    command = workspace.start_program(*EPOCHFENCE, "verify", *options.split(), "--", *program)
    assert command.wait_for_exit() == exit_code, command.stdout + command.stderr
    assert expected_text in command.stdout + command.stderr
    assert not (workspace.directory / "output.txt").exists()
    assert not any((workspace.directory / "production").iterdir())


def test_existing_outputs_are_not_overwritten(workspace):
    directory = workspace.directory
    names = ("best.pt", "outputs/1/model.pt", "outputs/latest/model.pt")
    (directory / "outputs" / "1").mkdir(parents=True)
    (directory / "outputs" / "latest").symlink_to(directory / "outputs" / "1")
    for name in names:
        (directory / name).write_text("trained")
    overwrite = f"for name in {names}: open(name, 'r+').write('ruined!')\n"
    (directory / "train.py").write_text(overwrite + PROGRAM)
    program = (sys.executable, "train.py", "1", 4)
    command = workspace.start_program(*EPOCHFENCE, "verify", "--output-dir=kept", "--", *program)
    assert command.wait_for_exit() == 0, command.stdout + command.stderr
    assert {(directory / name).read_text() for name in names} == {"trained"}


@pytest.mark.parametrize(("options", "exit_code"), [((), 2), (("--link", "data/tokens"), 0)])
def test_large_input_must_be_declared(workspace, options, exit_code):
    (workspace.directory / "data").mkdir()
    (workspace.directory / "train.py").write_text("open('data/tokens')\n" + PROGRAM)
    with (workspace.directory / "data" / "tokens").open("wb") as sparse_file:
        sparse_file.truncate(2 << 30)
    program = (sys.executable, "train.py", "1", 4)
    command = workspace.start_program(*EPOCHFENCE, "verify", *options, "--", *program)
    assert command.wait_for_exit() == exit_code, command.stdout + command.stderr
    assert ("mostly in 'data'; pass --link" in command.stderr) == bool(exit_code)
    (workspace.directory / "data" / "tokens").unlink()


TORCH_PROGRAM = """
import sys, time, torch
from epochfence.torch import Replica

if sys.argv[2] == "seeded":
    torch.manual_seed(0)
model = torch.nn.Sequential(torch.nn.Linear(3, 4), torch.nn.Dropout(), torch.nn.BatchNorm1d(4))
model.temperature, values = 1.0, {"count": 0}
optimizer = torch.optim.AdamW(model.parameters())
scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 2)
with Replica(model, optimizer, scheduler, state={"values": values}) as replica:
    for count, step in enumerate(replica.iter_steps(6), 1):
        exec(sys.argv[1])
        (model(torch.randn(8, 3)) * model.temperature).exp().mean().backward()
        replica.submit_gradients(metrics={"time": time.monotonic()})
"""


@pytest.mark.parametrize(
    ("statement", "initialization", "exit_code", "expected_text"),
    [
        ("values['count'] += 1", "unseeded", 0, "0 to 6 are identical"),
        ("model.temperature *= 0.9", "seeded", 9, "the uninterrupted job was refused"),
        (
            "model.temperature *= 1 - 0.1 * (step.index == 2)",
            "seeded",
            9,
            "changed model.temperature, which no restart restores, and step 3 reads it",
        ),
        (
            "model[1].training &= step.index != 2",
            "seeded",
            9,
            "changed model.1.training, which no restart restores, and step 3 reads it",
        ),
        ("values['count'] = count", "unseeded", 9, "tensors: state['values']\n"),
    ],
)
def test_torch_verdict(workspace, statement, initialization, exit_code, expected_text):
    (workspace.directory / "train.py").write_text(TORCH_PROGRAM)
    program = (sys.executable, "train.py", statement, initialization)
    command = workspace.start_program(*EPOCHFENCE, "verify", "--", *program)
    assert command.wait_for_exit() == exit_code, command.stdout + command.stderr
    assert expected_text in command.stdout


def test_accelerate_example_resumes_exactly(workspace):
    program = (sys.executable, REPOSITORY / "examples" / "train_accelerate.py")
    command = workspace.start_program(
        *EPOCHFENCE, "verify", "--steps", 4, "--", *program, environment={"OMP_NUM_THREADS": 1}
    )
    assert command.wait_for_exit() == 0, command.stdout + command.stderr
