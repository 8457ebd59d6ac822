"""The adapter on the core's shard and gradient buffer, with steps that the test commands."""

from collections.abc import Callable
from typing import Any

import numpy as np
import torch
from torch import nn

from epochfence import GROUP_SUM_KEY
from epochfence.state.gradients import GradientBuffer
from epochfence.state.layout import Layout
from epochfence.state.saved_copy import RowChanges
from epochfence.state.shard import Shard
from epochfence.torch.optim.square_root import ExactSquareRoots
from epochfence.torch.training_state import TrainingState

Objects = tuple[nn.Module, torch.optim.Optimizer, Any]


class LocalMember:
    def __init__(
        self, objects: Objects, /, max_grad_norm: float | None = None, **keywords: Any
    ) -> None:
        self.objects = objects
        self.model, self.optimizer, self.scheduler = objects
        self.state = TrainingState(*objects, max_grad_norm, **keywords)
        self.shard = Shard(self.state.arrays)
        self.save_step()

    def get_checksum(self) -> str:
        return self.shard.compute_manifest().checksum

    def save_step(self) -> None:
        self.shard.save_step(self.shard.compute_manifest(), 0)

    def roll_back(self) -> None:
        assert self.shard.restore_state()

    def copy_state(self, source: "LocalMember") -> None:
        assert self.shard.layout_digest == source.shard.layout_digest
        flat = memoryview(bytearray(self.shard.byte_count))
        Layout(source.state.arrays).copy_bytes(flat, to_flat=True)
        Layout(self.state.arrays).copy_bytes(flat, to_flat=False)

    def compute_gradients(self, backward: Callable[[nn.Module], object]) -> GradientBuffer:
        self.state.load_objects()
        checksum = self.get_checksum()
        backward(self.model)
        contribution = self.state.collect_contribution()
        assert self.get_checksum() == checksum, "the state changed outside apply_update"
        buffer = GradientBuffer(contribution)
        stored = buffer.store_gradients(buffer.validate_gradients(contribution))
        assert stored, "the contribution is not finite"
        buffer.stored_rows = stored.sparse
        return buffer

    def apply_mean(self, *buffers: GradientBuffer) -> None:
        update = buffers[0].create_update()
        for index, segment in enumerate(update.segments):
            operands = [buffer.segments[index] for buffer in buffers]
            buffers[0].encodings[index].sum_operands(operands, segment, len(buffers))
        union = np.bitwise_or.reduce([buffer.sparse.bitmap for buffer in buffers])
        update, means = buffers[0].append_rows(update, union)
        for name, mean in means.items():
            segments = [b.sparse.create_segment(name, b.stored_rows[name], mean) for b in buffers]
            encodings, inputs, outputs = zip(*segments, strict=True)
            encodings[0].sum_operands(inputs, outputs[0], len(buffers))
        content, base_checksum = bytes(update.data), self.get_checksum()
        squared_norm = self.state.compute_summand(update.gradients)
        changed = self.state.apply_update(
            None, {**update.gradients, GROUP_SUM_KEY: np.array(squared_norm)}, 1
        )
        assert update.data == content, "the update changed"
        self.shard.record_row_changes(RowChanges(base_checksum, self.get_checksum(), changed.rows))

    def run_step(self, backward: Callable[[nn.Module], object]) -> None:
        self.apply_mean(self.compute_gradients(backward))

    def assert_equal(self, expected: Objects) -> None:
        """Compare bitwise with objects that plain PyTorch has trained."""
        self.state.load_objects()
        for actual_object, expected_object in zip(self.objects, expected, strict=True):
            if expected_object is not None:
                _assert_same_value(actual_object.state_dict(), expected_object.state_dict())


def _assert_same_value(actual: Any, expected: Any) -> None:
    assert type(actual) is type(expected)
    if isinstance(expected, dict):
        assert actual.keys() == expected.keys()
        for key in expected:
            _assert_same_value(actual[key], expected[key])
    elif isinstance(expected, list | tuple):
        for pair in zip(actual, expected, strict=True):
            _assert_same_value(*pair)
    elif isinstance(expected, torch.Tensor):
        torch.testing.assert_close(actual, expected, rtol=0, atol=0)
    else:
        assert actual == expected


def run_plain_step(objects: Objects, backward: Callable[[nn.Module], object]) -> None:
    model, optimizer, scheduler = objects
    backward(model)
    with ExactSquareRoots():
        optimizer.step()
    if scheduler is not None:
        scheduler.step()
    model.zero_grad()


def assert_plain_equivalence(
    create_objects: Callable[[], Objects], backward: Callable[[nn.Module, int], object]
) -> None:
    """Every step is first aborted with other data. Learners join at each step and replay."""

    def create_seeded(seed: int) -> Objects:
        torch.manual_seed(seed)
        return create_objects()

    def bind_batch(batch_index: int) -> Callable[[nn.Module], object]:
        return lambda model: (torch.manual_seed(batch_index), backward(model, batch_index))

    plain, survivor = create_seeded(0), LocalMember(create_seeded(0))
    learners = []
    for batch_index in range(8):
        learner = LocalMember(create_seeded(batch_index + 1))
        learner.compute_gradients(bind_batch(100))  # A warm-up step.
        learner.copy_state(survivor)
        learners.append(learner)

        survivor.run_step(bind_batch(batch_index + 101))
        survivor.compute_gradients(bind_batch(200))  # A speculative step.
        survivor.roll_back()
        survivor.assert_equal(plain)

        gradients = survivor.compute_gradients(bind_batch(batch_index))
        run_plain_step(plain, bind_batch(batch_index))
        for member in (survivor, *learners):
            member.apply_mean(gradients)
            assert member.get_checksum() == survivor.get_checksum()
        survivor.save_step()
    for member in (survivor, *learners):
        member.assert_equal(plain)
