"""Exports of the weights alone, and at multiples of a step count."""

import sys

import numpy as np
import pytest
from safetensors.numpy import load_file

from epochfence.checkpoint.export import load_export
from epochfence.errors import ConfigurationError, StorageError

SCRIPT = """
import time, numpy as np
from epochfence import Replica

def apply_update(state, gradients, step_index):
    for array in state.values():
        array += 1

names = ("counter", "model.bias", "model.weight", "optimizer.moment")
state = {name: np.arange(9000.0).reshape(90, 100).T + len(name) for name in names}
with Replica(state, apply_update) as replica:
    for step in replica.iter_steps(20_000):
        time.sleep(0.02)
        replica.submit_gradients({"gradient": np.ones(1)})
"""
PROGRAM = ("--", sys.executable, "-c", SCRIPT)


def create_state(*names):
    return {name: np.zeros((100, 90)) for name in names}


def assert_weights_only(path):
    state = create_state("model.bias", "model.weight")
    info = load_export(path, 0, state)
    assert info.is_weights_only and load_file(path / "rank-0.safetensors").keys() == state.keys()
    for name, array in state.items():
        assert (array.T.flatten() == np.arange(9000) + len(name) + info.step).all()
    return info.step


def test_launcher_exports_the_weights_every_n_steps_and_the_whole_final_state(workspace):
    options = ("--export-dir=exports", "--export-every=17", "--export-weights-only")
    launcher = workspace.start_command("run", "--groups=2", "--data-dir=data", *options, *PROGRAM)
    steps = list(map(int, launcher.wait_for_matches(r"exported step (\d+)", 5)))[:5]
    # The job's own checkpoint may run at one multiple.
    assert steps == sorted(set(steps)) and sum(step % 17 != 0 for step in steps) <= 1
    quorum = f"--quorum={launcher.wait_for_address()}"
    workspace.run_command("export", quorum, "--weights-only", "-o", "running")
    launcher.process.terminate()
    launcher.wait_for_exit()
    workspace.run_command("export", "--data-dir=data", "--weights-only", "-o", "stopped")

    final, *periodic = sorted((workspace.directory / "exports").glob("[a-z]*"))
    assert 3 <= len(periodic) <= 4
    assert [f"weights-{assert_weights_only(p):010d}" for p in periodic] == [
        p.name for p in periodic
    ]
    assert_weights_only(workspace.directory / "running")
    stopped = workspace.directory / "stopped"
    state = create_state("counter", "model.bias", "model.weight", "optimizer.moment")
    assert load_export(final, 0, state).step == assert_weights_only(stopped)
    with pytest.raises(ConfigurationError, match="is weights-only"):
        load_export(stopped, 0, state)
    path = stopped / "rank-0.safetensors"
    path.write_bytes(path.read_bytes()[:-1] + b"\1")
    with pytest.raises(StorageError, match="its checksum is"):
        assert_weights_only(stopped)


def test_weights_only_export_of_a_state_without_weights_is_refused(workspace):
    script = SCRIPT.replace("model.", "network.").replace("20_000", "1")
    workspace.run_command("run", "--groups=1", "--data-dir=data", *PROGRAM[:-1], script)
    arguments = ("export", "--data-dir=data", "--weights-only", "-o", "output")
    assert "start with 'model.'" in workspace.run_command(*arguments, exit_code=2).stderr
    assert not list(workspace.directory.glob("*output*"))


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (("export", "-o", "output", "--data-dir=.", "--every=5"), "--every needs a running job"),
        (("run", "--groups=1", "--export-weights-only", *PROGRAM), "need --export-dir"),
        (
            ("run", "--export-dir=output", "--export-every=5", "--export-interval=5", *PROGRAM),
            "exclude each other",
        ),
    ],
)
def test_conflicting_options_are_refused(workspace, arguments, message):
    assert message in workspace.run_command(*arguments, exit_code=2).stderr
