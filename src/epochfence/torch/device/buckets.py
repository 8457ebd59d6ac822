"""Gradients on a device, whose flat arrays are verified copies in pinned memory."""

from typing import Any

import numpy as np
import torch
from torch import Tensor
from xxhash import xxh3_64_intdigest

from epochfence.errors import DeviceError
from epochfence.state.gradients import Gradients
from epochfence.state.memory import Array
from epochfence.torch.backward.gradients import Bucket, GradientBuckets
from epochfence.torch.device.fingerprint import compute_device_fingerprint, view_as_bytes
from epochfence.torch.device.transfers import (
    DeviceDownload,
    allocate_pinned,
    find_corrupt_arrays,
    iter_uploads,
)
from epochfence.torch.tensors import get_local_tensor, view_as_array, view_as_tensor


class DeviceBucket(Bucket):
    """No gradient stays on the device between steps."""

    stream: torch.Stream
    download: DeviceDownload | None = None
    """The copy that fills the last result of `pack_gradients`."""
    is_verified = False
    _checksum = 0

    def _flatten_gradients(self, gradients: list[Tensor | None]) -> Tensor:
        first = gradients[0]
        layout = (1, self._dtype, self._geometries[0][1])
        if first is not None and (len(gradients), first.dtype, first.stride()) == layout:
            return first.resolve_conj().resolve_neg()
        flat = torch.zeros(self._element_count, dtype=self._dtype, device=self.stream.device)
        pairs = zip(self._geometries, gradients, strict=True)
        if views := [flat.as_strided(*geometry) for geometry, g in pairs if g is not None]:
            torch._foreach_copy_(views, [g for g in gradients if g is not None])
        return flat

    def pack_gradients(self, gradients: list[Tensor | None], reused_addresses: set[int]) -> Array:
        """Start the copy, unless a verified one from the backward pass is still current."""
        data = view_as_bytes(self._flatten_gradients(gradients))
        if not (self.download and self.is_verified and self._is_current(self.download, data)):
            destination = allocate_pinned(len(data))
            self.download, self.is_verified = (
                DeviceDownload([data], [destination], self.stream),
                False,
            )
        dtype = view_as_array(torch.empty(0, dtype=self._dtype, device="cpu")).dtype
        return self.download.arrays[0].view(dtype)

    def _is_current(self, download: DeviceDownload, data: Tensor) -> bool:
        fingerprint = compute_device_fingerprint([data], self.stream.device)
        return torch.equal(fingerprint, download.device_fingerprint)

    def record_verification(self) -> None:
        assert self.download is not None
        self.is_verified = True
        self._checksum = xxh3_64_intdigest(self.download.wait_for_fingerprint().tobytes())

    def wait_for_array(self) -> bool:
        """The backward pass may write a gradient again during its copy, which is then repeated."""
        assert self.download is not None
        if not find_corrupt_arrays([self.download]):
            self.record_verification()
        return self.is_verified

    def compute_checksum(self, array: Array) -> int:
        return self._checksum

    def convert_mean(self, data: Tensor, dtype: torch.dtype, scale: float) -> list[Tensor]:
        values = data.view(dtype)
        flat = (values if scale == 1 else values.mul_(scale)).to(self._dtype)
        return self._create_views(flat).gradients


class DeviceGradientBuckets(GradientBuckets):
    bucket_type = DeviceBucket

    def __init__(self, parameters: dict[str, Tensor], *arguments: Any, **keywords: Any) -> None:
        super().__init__(parameters, *arguments, **keywords)
        self._device = get_local_tensor(self.dense_parameters[0]).device
        self._device_buckets = [b for b in self.buckets if isinstance(b, DeviceBucket)]
        stream = torch.Stream(self._device)
        for bucket in self._device_buckets:
            bucket.stream = stream

    def collect_gradients(self) -> dict[str, Any]:
        arrays = super().collect_gradients()
        pending = {b: b.download for b in self._device_buckets if b.download and not b.is_verified}
        if indexes := find_corrupt_arrays(list(pending.values())):
            raise DeviceError(
                f"{list(pending)[indexes[0]].key!r} on {self._device} differs from its copy on the "
                "host; either the device is faulty, or another stream than the current one wrote "
                "the gradient during submit_gradients()"
            )
        for bucket in pending:
            bucket.record_verification()
        for bucket in self._device_buckets:
            bucket.download = None
        return arrays

    def unpack_means(self, update: Gradients, scale: float, *, is_read_only: bool) -> list[Tensor]:
        means = [update[bucket.key] for bucket in self._device_buckets]
        uploads = iter_uploads([mean.view(np.uint8) for mean in means], self._device)
        gradients = []
        for data, bucket, mean in zip(uploads, self._device_buckets, means, strict=True):
            dtype = view_as_tensor(np.empty(0, mean.dtype)).dtype
            gradients += bucket.convert_mean(data, dtype, scale)
        return gradients
