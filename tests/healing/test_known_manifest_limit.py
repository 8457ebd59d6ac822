"""The known issue of a state whose manifest no learner accepts."""

from contextlib import closing

import numpy as np
from healing.healing_cluster import JOB_ID, TOKEN, Member
from jobs.known_issues import check_promise, parametrize_trigger

from epochfence.healing.messages import Request, TransferTag
from epochfence.transport.framing import HEADER, MAX_FRAME_BYTES, encode_frame
from epochfence.transport.handshake import Channel
from epochfence.transport.sockets import connect_blocking
from epochfence.transport.stream import receive_exactly, send_bytes


@parametrize_trigger("tensor_count", 100, 200, "the whole manifest is sent in one frame")
def test_response_with_a_manifest_fits_a_frame(tmp_path, tensor_count):
    """Each name is as long as the entries of a thousand ordinary tensors."""
    state = {f"{index:0100000}": np.zeros(1) for index in range(tensor_count)}
    with closing(source := Member(tmp_path, state)):
        source.shard.save_step(manifest := source.shard.compute_manifest(), 0)
        with closing(connect_blocking(source.address, Channel.CHUNKS, TOKEN)) as connection:
            request = Request(TransferTag(JOB_ID, 1, "t"), 1, manifest.checksum, manifest_count=1)
            send_bytes(connection, encode_frame(request))
            byte_count = HEADER.unpack(receive_exactly(connection, HEADER.size))[0]
    check_promise(byte_count <= MAX_FRAME_BYTES, byte_count)
