"""A copy of the device's state tensors in pinned memory, which the core hashes, saves and heals."""

from collections.abc import Mapping, Sequence
from itertools import accumulate

import numpy as np
import torch
from torch import Tensor

from epochfence.errors import ConfigurationError, DeviceError
from epochfence.state.memory import Array
from epochfence.torch.device.fingerprint import (
    compute_device_fingerprint,
    compute_host_fingerprint,
    find_differing_buffers,
    view_as_bytes,
)
from epochfence.torch.device.transfers import (
    DeviceDownload,
    HostValue,
    allocate_pinned,
    find_corrupt_arrays,
)
from epochfence.torch.tensors import get_dense_strides, get_local_tensor, view_as_array

MAX_PACKED_BYTES = 64 << 10
"""Tensors up to this size travel as one buffer, since each copy and kernel has a fixed cost."""
ALIGNMENT_BYTES = 256


def _allocate_regions(byte_counts: Sequence[int]) -> list[Tensor]:
    """torch rounds each pinned allocation up to a power of two, so regions share such slabs."""
    sizes = [count + -count % ALIGNMENT_BYTES for count in byte_counts]
    remaining_bytes, free_parts, regions = sum(sizes), list[Tensor](), {}
    for index in sorted(range(len(sizes)), key=lambda index: -sizes[index]):
        size = sizes[index]
        if not any(len(part) >= size for part in free_parts):
            exponent = max(remaining_bytes.bit_length() - 1, (size - 1).bit_length())
            free_parts.append(allocate_pinned(1 << exponent))
        slab_index = next(i for i, part in enumerate(free_parts) if len(part) >= size)
        regions[index] = free_parts[slab_index][: byte_counts[index]]
        free_parts[slab_index] = free_parts[slab_index][size:]
        remaining_bytes -= size
    return [regions[index] for index in range(len(sizes))]


class _Region:
    """Device tensors whose bytes are consecutive in `host`."""

    def __init__(self, tensors: Mapping[str, Tensor], host: Tensor) -> None:
        self.names, self.host = list(tensors), host
        self._parts = list(map(view_as_bytes, tensors.values()))
        self._sizes = list(map(len, self._parts))
        self.arrays = {}
        for (name, tensor), data in zip(
            tensors.items(), host.split_with_sizes(self._sizes), strict=True
        ):
            view = data.view(tensor.dtype).as_strided(tensor.shape, tensor.stride())
            self.arrays[name] = view_as_array(view)

    def gather_bytes(self) -> Tensor:
        return self._parts[0] if len(self._parts) == 1 else torch.cat(self._parts)

    def load_device(self) -> None:
        if len(self._parts) == 1:
            self._parts[0].copy_(self.host, non_blocking=True)
        else:
            data = self.host.to(self._parts[0].device, non_blocking=True)
            torch._foreach_copy_(self._parts, list(data.split_with_sizes(self._sizes)))

    def find_differences(self) -> dict[str, Array]:
        """Return the XOR of the device's bytes and the host's, for each tensor that differs."""
        difference = self.gather_bytes().cpu().numpy() ^ self.host.numpy()
        parts = np.split(difference, list(accumulate(self._sizes))[:-1])
        return {name: part for name, part in zip(self.names, parts, strict=True) if part.any()}


class DeviceMirror:
    """Methods run on the training thread, unless they say otherwise."""

    def __init__(self, tensors: Mapping[str, Tensor], device: torch.device) -> None:
        """`tensors` are dense, not empty, and on `device`."""
        self.device, self._stream = device, torch.Stream(device)
        # This order aligns each packed tensor.
        ordered = sorted(tensors.items(), key=lambda item: -item[1].element_size())
        packed = {name: tensor for name, tensor in ordered if tensor.nbytes <= MAX_PACKED_BYTES}
        members = [{name: tensor} for name, tensor in ordered if name not in packed]
        members += [packed] if packed else []
        self._byte_counts = [sum(t.nbytes for t in each.values()) for each in members]
        self._regions = list(map(_Region, members, _allocate_regions(self._byte_counts)))
        self.arrays = {k: v for region in self._regions for k, v in region.arrays.items()}
        self._download: DeviceDownload | None = None
        self._fingerprint: Array = np.empty(0, np.int64)
        """That of both sides, when they were last equal."""
        self.is_outdated = True
        """The device has changed on purpose, and no copy to the host has begun."""
        self.finish_refresh()

    def _gather_regions(self) -> list[Tensor]:
        return [region.gather_bytes() for region in self._regions]

    def _compute_host_fingerprint(self) -> Array:
        return compute_host_fingerprint([region.host.numpy() for region in self._regions])

    def start_refresh(self) -> None:
        """Copy an outdated mirror beside the device's next work, which must not write the state."""
        if self.is_outdated:
            hosts = [region.host for region in self._regions]
            self._download = DeviceDownload(self._gather_regions(), hosts, self._stream)
            self.is_outdated = False

    def finish_refresh(self) -> None:
        """Make `arrays` equal the device. After `start_refresh`, this is safe on any thread."""
        self.start_refresh()
        if (download := self._download) is None:
            return
        if indexes := find_corrupt_arrays([download]):
            region = self._regions[indexes[0]]
            raise DeviceError(
                f"state tensor {min(region.find_differences() or region.names)!r} on {self.device} "
                "changed during its copy to the host; either the device is faulty, or the program "
                "wrote it outside the update, which it may do only in a step hook of the optimizer"
            )
        self._fingerprint, self._download = download.wait_for_fingerprint(), None

    def has_host_changes(self) -> bool:
        return not np.array_equal(self._compute_host_fingerprint(), self._fingerprint)

    def load_device(self) -> None:
        """Make the device equal `arrays`, which the caller may write again after the return."""
        assert self._download is None
        for region in self._regions:
            region.load_device()
        actual, self.is_outdated = self.start_fingerprint(), False
        self._fingerprint = self._compute_host_fingerprint()
        if not np.array_equal(actual.wait_for_array(), self._fingerprint):
            raise DeviceError(f"the state on {self.device} differs from the host's after its copy")

    def start_fingerprint(self) -> HostValue:
        """Hash the device's state behind the work on the current stream."""
        return HostValue(compute_device_fingerprint(self._gather_regions(), self.device))

    def find_differences(self, fingerprint: Array) -> dict[str, Array] | None:
        """Return None if `fingerprint` is the mirror's, or else the XOR of each changed tensor.

        Safe on any thread.
        """
        indexes = find_differing_buffers(self._byte_counts, fingerprint, self._fingerprint)
        differences = (self._regions[index].find_differences() for index in indexes)
        return {k: v for each in differences for k, v in each.items()} if indexes else None


def create_state_arrays(
    tensors: Mapping[str, Tensor],
) -> tuple[dict[str, Array], DeviceMirror | None]:
    """Return a host array for each tensor, and the mirror of those that are on a device."""
    shards = {name: get_local_tensor(tensor).detach() for name, tensor in tensors.items()}
    for name, shard in shards.items():
        if not shard.is_cpu and shard.stride() != get_dense_strides(shard):
            raise ConfigurationError(
                f"tensor {name!r} on {shard.device} has gaps or overlaps, with shape "
                f"{list(shard.shape)} and strides {shard.stride()}; make it contiguous"
            )
    devices = [shard.device for shard in shards.values() if not shard.is_cpu]
    mirrored = {name: shard for name, shard in shards.items() if shard.numel() and not shard.is_cpu}
    mirror = DeviceMirror(mirrored, devices[0]) if devices else None
    arrays = {
        name: mirror.arrays[name] if mirror and name in mirrored else view_as_array(shard.cpu())
        for name, shard in shards.items()
    }
    return arrays, mirror
