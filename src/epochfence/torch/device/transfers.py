"""Copies between a device and pinned memory, each verified by a fingerprint of both sides."""

from collections.abc import Iterator, Sequence

import numpy as np
import torch
from torch import Tensor

from epochfence.errors import DeviceError
from epochfence.state.memory import Array
from epochfence.torch.device.fingerprint import (
    compute_device_fingerprint,
    compute_host_fingerprint,
    find_differing_buffers,
)

UPLOAD_BATCH_BYTES = 64 << 20
"""The host stages this much in parallel, while the device copies the previous batch."""


def allocate_pinned(byte_count: int) -> Tensor:
    """torch reuses the memory only after the copies that were enqueued for it."""
    return torch.empty(byte_count, dtype=torch.uint8, device="cpu", pin_memory=True)


def _wait_for_producer(stream: torch.Stream) -> None:
    stream.wait_stream(torch.accelerator.current_stream(stream.device))


class HostValue:
    """A small tensor on its way to the host, behind the work on the current stream."""

    def __init__(self, tensor: Tensor) -> None:
        self._host = allocate_pinned(tensor.nbytes).view(tensor.dtype)
        self._host.copy_(tensor, non_blocking=True)
        self._event = torch.accelerator.current_stream(tensor.device).record_event()

    def wait_for_array(self) -> Array:
        """Safe on any thread. Waits for this stream alone."""
        self._event.synchronize()
        return self._host.numpy().copy()


class DeviceDownload:
    """Copies byte tensors on `stream`, beside the later work of the current stream."""

    def __init__(
        self, sources: Sequence[Tensor], destinations: Sequence[Tensor], stream: torch.Stream
    ) -> None:
        self.device_fingerprint = compute_device_fingerprint(sources, stream.device)
        self.arrays = [destination.numpy() for destination in destinations]
        self._sources = sources
        """The allocator would reuse a freed source before `stream` has read it."""
        _wait_for_producer(stream)
        with stream:
            for destination, source in zip(destinations, sources, strict=True):
                destination.copy_(source, non_blocking=True)
            self._fingerprint = HostValue(self.device_fingerprint)

    def wait_for_fingerprint(self) -> Array:
        """Return the device's fingerprint of the sources, once `arrays` are complete."""
        fingerprint, self._sources = self._fingerprint.wait_for_array(), ()
        return fingerprint


def find_corrupt_arrays(downloads: Sequence[DeviceDownload]) -> list[int]:
    """Wait for `downloads`, and return the indexes of their arrays that differ from the sources."""
    if not downloads:
        return []
    expected = np.concatenate([download.wait_for_fingerprint() for download in downloads])
    arrays = [array for download in downloads for array in download.arrays]
    return find_differing_buffers(
        list(map(len, arrays)), expected, compute_host_fingerprint(arrays)
    )


def _iter_batches(arrays: Sequence[Array]) -> Iterator[list[Array]]:
    batch: list[Array] = []
    byte_count = 0
    for array in arrays:
        batch.append(array)
        if (byte_count := byte_count + len(array)) >= UPLOAD_BATCH_BYTES:
            yield batch
            batch, byte_count = [], 0
    if batch:
        yield batch


def iter_uploads(arrays: Sequence[Array], device: torch.device) -> Iterator[Tensor]:
    """Yield a device copy of each byte array. The end of the iteration verifies them."""
    expected, actual = [], []
    for batch in _iter_batches(arrays):
        stages = [allocate_pinned(len(array)) for array in batch]
        expected.append(compute_host_fingerprint(batch, [stage.numpy() for stage in stages]))
        for stage in stages:
            tensor = torch.empty_like(stage, device=device).copy_(stage, non_blocking=True)
            actual.append(compute_device_fingerprint([tensor], device))
            yield tensor
    received = HostValue(torch.cat(actual)).wait_for_array()
    if not np.array_equal(received, np.concatenate(expected)):
        raise DeviceError(f"the mean gradient on {device} differs from the host's after its copy")
