"""Flipped bits in the state of one group do not end the job."""

import sys

from jobs.known_issues import check_promise, parametrize_trigger

from epochfence.checkpoint.file import read_export

PROGRAM = """
import os, sys, numpy as np
from epochfence import Replica

state = {"weights": np.zeros(1)}
with Replica(state, lambda state, mean, _: state["weights"].__iadd__(mean["weights"])) as replica:
    for step in replica.iter_steps(30):
        if (replica.settings.group, step.index) == (1, 9) and not os.path.exists("flipped"):
            open("flipped", "w").close()
            with replica.use_saved_state():
                state["weights"].view(np.uint8)[6] ^= int(sys.argv[1])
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
