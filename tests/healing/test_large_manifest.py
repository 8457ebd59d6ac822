"""A state whose manifest exceeds the limit of a frame."""

from contextlib import closing

import numpy as np
import pytest
from healing.healing_cluster import JOB_ID, Member

from epochfence.errors import ConfigurationError
from epochfence.healing.messages import MAX_CHUNK_COUNT
from epochfence.protocol.rank_messages import Heal
from epochfence.protocol.records import Snapshot, StepValue
from epochfence.state import manifest as manifests
from epochfence.state.manifest import DIGEST_BYTES
from epochfence.state.shard import Shard
from epochfence.storage.files import MAX_PAYLOAD_BYTES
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


def test_state_whose_manifest_exceeds_a_stripe_header_is_refused(monkeypatch):
    assert manifests.MAX_TENSOR_LIST_BYTES + DIGEST_BYTES * MAX_CHUNK_COUNT < MAX_PAYLOAD_BYTES
    monkeypatch.setattr(manifests, "MAX_TENSOR_LIST_BYTES", 1 << 20)
    with pytest.raises(ConfigurationError, match="stack small tensors"):
        assert Shard(create_state(1.0), ()).compute_manifest().checksum
