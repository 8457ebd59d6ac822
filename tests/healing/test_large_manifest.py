"""A state whose manifest exceeds the limit of a frame."""

from contextlib import closing

import numpy as np
from healing.healing_cluster import JOB_ID, Member

from epochfence.protocol.rank_messages import Heal
from epochfence.protocol.records import Snapshot, StepValue
from epochfence.transport.framing import MAX_FRAME_BYTES


def create_state(value):
    """Each name is as long as the entries of a thousand ordinary tensors."""
    return {f"{index:0100000}": np.full(1, value) for index in range(200)}


def test_learner_copies_a_state_whose_manifest_exceeds_a_frame(tmp_path):
    with (
        closing(Member(tmp_path / "source", create_state(1.0))) as source,
        closing(Member(tmp_path / "learner", create_state(2.0))) as learner,
    ):
        source.shard.save_step(manifest := source.shard.compute_manifest(), 0)
        assert len(manifest.encoding) > MAX_FRAME_BYTES
        value = StepValue(0, (manifest.checksum,), ("",))
        snapshot = Snapshot(0, value.checksums)
        command = Heal("t1", JOB_ID, 1, {0: source.address}, snapshot, value, None, {})
        learner.healer.start_heal(command)
        learner.wait_for_step(value)
