"""A rank whose shard never changes has the target's checksum throughout a collective replay."""

import os
import sys
import time
from pathlib import Path

import numpy as np

from epochfence import Replica
from epochfence.testing.cluster import Cluster

STEP_COUNT = 30


def run_rank(directory):
    rank = int(os.environ["EPOCHFENCE_RANK"])

    def apply_update(state, gradients, step_index):
        if rank:
            state["weights"] += gradients["weights"]
            with (directory / "applied").open("a") as file:
                print(step_index, file=file)
        else:
            time.sleep(0.05)  # The other rank requests each update first.

    with Replica({"weights": np.zeros(4)}, apply_update, collective_update=True) as replica:
        for step in replica.iter_steps(STEP_COUNT + 1):
            while step.index > STEP_COUNT and not (directory / "resumed").exists():
                time.sleep(0.05)
            replica.submit_gradients({"weights": np.ones(4)})


def test_frozen_rank_does_not_restart_the_replay_at_each_step(tmp_path):
    command, options = [sys.executable, __file__, str(tmp_path)], {"heartbeat_timeout": 60}
    with Cluster(
        tmp_path, group_count=1, group_size=2, command=command, service_options=options
    ) as cluster:
        cluster.start_all()
        cluster.wait_for_step(STEP_COUNT)
        cluster.kill(*(members := cluster.get_members(0)))
        (applied := tmp_path / "applied").write_text("")
        (tmp_path / "resumed").touch()
        cluster.start(*members)

        def has_replayed(_):
            steps = applied.read_text().split()
            assert max(map(steps.count, steps), default=0) <= 4, steps
            return str(STEP_COUNT) in steps

        cluster.wait_until(has_replayed, description="the replay")
        assert cluster.wait_for_exit(*members, timeout=120) == [0, 0]


if __name__ == "__main__":
    run_rank(Path(sys.argv[1]))
