"""Flipped bits in the state of one group do not end the job."""

import sys

import pytest
from jobs.known_issues import check_promise, parametrize_trigger

from epochfence.checkpoint.file import read_export

PROGRAM = """
import os, sys, numpy as np
from epochfence import Replica
from epochfence.testing.memory_faults import create_writable_alias

state = {"weights": np.zeros(1)}
with Replica(state, lambda state, mean, _: state["weights"].__iadd__(mean["weights"])) as replica:
    for step in replica.iter_steps(30):
        if (replica.settings.group, step.index) == (1, 9) and not os.path.exists("flipped"):
            open("flipped", "w").close()
            with replica.use_saved_state():
                create_writable_alias(state["weights"]).view(np.uint8)[6] ^= int(sys.argv[1])
        replica.submit_gradients({"weights": np.ones(1)})
"""


@parametrize_trigger("bit_mask", 0b1, 0b11, "adjacent bits count as the program's write")
def test_flipped_bits_in_one_group_do_not_end_the_job(workspace, bit_mask):
    options = ("--groups=3", "--min-replicas=3", "--export-dir=exports")
    run = workspace.start_command(
        "run", *options, "--", sys.executable, "-c", PROGRAM, str(bit_mask)
    )
    exit_code = run.wait_for_exit()
    assert "outside the update" in run.stderr
    check_promise(exit_code == 0, exit_code)
    state, _ = read_export(workspace.directory / "exports/final-step-30", 0)
    assert state["weights"][0] == 30


def test_adjacent_flipped_bits_end_only_their_group(workspace):
    options = ("--groups=3", "--min-replicas=2", "--export-dir=exports")
    program = PROGRAM.replace("(1, 9)", "(0, 9)")  # Step 0 waits for group 0, so it is a member.
    run = workspace.run_command(
        "run", *options, "--", sys.executable, "-c", program, 3, exit_code=8
    )
    assert "the job finished, but in group 0" in run.stderr and "memory fault" in run.stderr
    state, _ = read_export(workspace.directory / "exports/final-step-30", 0)
    assert state["weights"][0] == 30


@pytest.mark.parametrize("opening", ["with replica:", "if replica.open():"])
def test_write_of_one_bit_ends_the_launcher(workspace, opening):
    program = f"""
import os, numpy as np
from epochfence import Replica

state = {{"weights": np.ones(1)}}
replica = Replica(state, lambda *_: None)
{opening}
    for step in replica.iter_steps(5):
        if step.index == 3 and not os.path.exists("written"):
            open("written", "w").close()
            state["weights"] *= -1
        replica.submit_gradients({{"weights": np.ones(1)}})
    replica.close()
"""
    run = workspace.run_command("run", "--", sys.executable, "-c", program, exit_code=8)
    assert "a restart would train without a change of the program" in run.stderr
