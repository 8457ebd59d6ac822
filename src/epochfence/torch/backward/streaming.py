"""Hands gradients to the core while the backward pass finishes them."""

import math
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial

import torch
from torch import Tensor, nn

from epochfence.errors import ConfigurationError
from epochfence.member.replica import Replica as CoreReplica
from epochfence.state.memory import Array, map_parallel
from epochfence.torch.backward.gradients import Bucket, GradientBuckets
from epochfence.torch.tensors import get_local_tensor

MIN_PART_BYTES = 1 << 20
"""Each part wakes several threads, which costs the backward pass about a millisecond."""
MIN_PART_COUNT, MIN_BACKWARD_SECONDS = 4, 0.05
"""With fewer parts and a shorter pass, the overlap gains less than the threads cost."""


def _get_versions(gradient: Tensor | None) -> tuple[int, int] | None:
    return None if gradient is None else (gradient._version, get_local_tensor(gradient)._version)


class GradientStream:
    """A gradient can change after its hook, as under reentrant checkpointing of a shared layer.

    Checksums reveal that. The parts are then withdrawn, and the bucket is no longer streamed.
    """

    def __init__(self, core: CoreReplica, model: nn.Module, gradients: GradientBuckets) -> None:
        self._core, self._parameters = core, gradients.parameters
        # DistributedDataParallel replaces every gradient at the end of the backward pass.
        is_wrapped = any(
            isinstance(m, nn.parallel.DistributedDataParallel) for m in model.modules()
        )
        self._buckets = {
            bucket.key: bucket
            for bucket in gradients.buckets
            if len(bucket.parameters) == 1 and not is_wrapped
        }
        shards = (get_local_tensor(bucket.parameters[0]) for bucket in self._buckets.values())
        self._streamable_bytes = sum(shard.nbytes for shard in shards)
        self._backward_seconds = math.inf
        self._checksums: dict[Bucket, int] = {}
        self._final_gradients: dict[str, tuple[Tensor | None, tuple[int, int] | None]] = {}

    def begin_step(self) -> None:
        self._checksums, self._final_gradients = {}, {}

    def _submit_part(self, arrays: dict[Bucket, Array]) -> None:
        # The checksums come first, so that they also reveal a change during the copy.
        checksums = {b: b.compute_checksum(a) for b, a in arrays.items() if b.wait_for_array()}
        if checksums:
            self._core.submit_partial_gradients({b.key: arrays[b] for b in checksums})
            self._checksums |= checksums

    def run_backward(self, loss: Tensor) -> None:
        if self._final_gradients:
            raise RuntimeError(
                "replica.backward() is the last backward pass of a step; to accumulate gradients, "
                "call loss.backward() for the earlier ones"
            )
        # This raises outside a step. Parts exist if an earlier call ended with an exception.
        self._core.withdraw_partial_gradients()
        self.begin_step()
        is_long = self._backward_seconds >= MIN_BACKWARD_SECONDS
        started_at = time.monotonic()
        if self._streamable_bytes >= MIN_PART_BYTES * (1 if is_long else MIN_PART_COUNT):
            self._stream_backward(loss)
        else:
            torch.autograd.backward(loss)
        self._backward_seconds = time.monotonic() - started_at
        self._final_gradients = {
            name: (parameter.grad, _get_versions(parameter.grad))
            for name, parameter in self._parameters.items()
        }

    def _stream_backward(self, loss: Tensor) -> None:
        copies: list[Future[None]] = []
        submitted: set[Bucket] = set()
        finished_bytes: dict[Bucket, int] = {}

        def submit_bucket(bucket: Bucket, parameter: Tensor) -> None:
            if bucket in submitted:
                self._buckets.pop(bucket.key, None)
                return
            finished_bytes[bucket] = get_local_tensor(parameter).nbytes
            if sum(finished_bytes.values()) >= MIN_PART_BYTES:
                arrays = {b: a for b in finished_bytes if (a := b.pack_if_local()) is not None}
                finished_bytes.clear()
                submitted.update(arrays)
                copies.append(copier.submit(self._submit_part, arrays))

        with ThreadPoolExecutor(1, "epochfence-gradients") as copier, ExitStack() as hooks:
            for bucket in self._buckets.values():
                if (parameter := bucket.parameters[0]).requires_grad:
                    hook = partial(submit_bucket, bucket)
                    hooks.enter_context(parameter.register_post_accumulate_grad_hook(hook))  # type: ignore[no-untyped-call]
            torch.autograd.backward(loss)
        for copy in copies:
            copy.result()

    def check_unmodified(self) -> None:
        for name, (gradient, versions) in self._final_gradients.items():
            if self._parameters[name].grad is not gradient or _get_versions(gradient) != versions:
                raise ConfigurationError(
                    f"the gradient of {name!r} changed after replica.backward(); to edit "
                    "gradients, call loss.backward() instead, and to clip, pass max_grad_norm"
                )
        self._final_gradients = {}

    def withdraw_parts(self) -> None:
        if self._checksums:
            self._core.withdraw_partial_gradients()
            self._checksums = {}

    def select_remainder(self, contribution: dict[str, Array]) -> dict[str, Array]:
        """Remove what the core has from `contribution`, so that the update can reuse its memory."""
        sent, self._checksums = self._checksums, {}
        arrays = {bucket.key: contribution[bucket.key] for bucket in sent}
        byte_count = sum(array.nbytes for array in arrays.values())
        checksums = map_parallel(lambda b: b.compute_checksum(arrays[b.key]), [*sent], byte_count)
        changed = [b.key for b, value in zip(sent, checksums, strict=True) if sent[b] != value]
        if not changed:
            for key in arrays:
                del contribution[key]
            return contribution
        for key in changed:
            self._buckets.pop(key, None)
        self._core.withdraw_partial_gradients()
        return contribution
