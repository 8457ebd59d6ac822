"""A rank whose shard never changes has the checksum of every step before its heal has begun."""

import sys

PROGRAM = """
import os, sys, time, numpy as np
from epochfence import Replica
from epochfence.healing import session

rank = int(os.environ["EPOCHFENCE_RANK"])
choose_plan = session.choose_plan

def choose_plan_slowly(*arguments, **options):
    time.sleep(2 * rank)
    return choose_plan(*arguments, **options)

session.choose_plan = choose_plan_slowly

def apply_update(state, gradients, step_index):
    if rank == 0:
        state["weights"] += 1

state = {"weights": np.zeros(1)}
with Replica(state, apply_update) as replica:
    for step in replica.iter_steps(5):
        replica.submit_gradients({"weights": np.ones(1)})
    with replica.use_saved_state() as index, open(sys.argv[1], "a") as output:
        print(index, file=output)
"""


def test_frozen_rank_gets_the_step_of_its_group(workspace, tmp_path):
    options = ("run", "--groups=1", "--group-size=2", "--data-dir=data")
    for _ in range(2):
        workspace.run_command(*options, "--", sys.executable, "-c", PROGRAM, tmp_path / "indexes")
    assert (tmp_path / "indexes").read_text().split() == ["5"] * 4
