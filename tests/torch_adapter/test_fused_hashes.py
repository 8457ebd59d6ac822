"""The checksum that Adam computes while it writes equals one that is read from memory."""

import numpy as np
import pytest

torch = pytest.importorskip("torch")

from epochfence.state.backend import HostBackend  # noqa: E402
from epochfence.torch.optim import adam  # noqa: E402
from epochfence.torch.training_state import TrainingState  # noqa: E402


def train_and_compare(dtype, prepare_optimizer=lambda *_: None) -> float:
    """Return the share of the state's blocks that the last update has hashed itself."""
    torch.manual_seed(0)
    sizes = [(5,), (4099,), (3, 500_009), (1 << 14,), (77,), (300, 211)]
    tensors = [torch.randn(size, dtype=dtype) for size in sizes]
    model = torch.nn.ParameterList([*tensors[:-1], tensors[-1].t()])
    optimizer = torch.optim.AdamW(model.parameters())
    prepare_optimizer(model, optimizer)
    state = TrainingState(model, optimizer)
    backend = HostBackend(state.arrays, state.apply_update, (), None)
    state.load_objects()
    state.load_requires_grad()
    for step in range(1, 5):
        for index, parameter in enumerate(model):
            parameter.grad = None if index == step else torch.randn_like(parameter)
        backend.apply_update(state.collect_contribution(), step)
        sums = backend._sums
        share = sums.buffers[1].mean() if sums.buffers else 0
        digests, parity = backend.shard.hash_with_parity(sums)
        expected_digests, expected_parity = backend.shard.hash_with_parity()
        assert digests == expected_digests and np.array_equal(parity, expected_parity)
        assert backend.record_applied_state(None)() == backend.shard.compute_manifest()
        assert sums.buffers is None
    backend.close()
    return share


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_adam_hashes_what_it_writes(dtype):
    share = train_and_compare(dtype)
    reference = pytest.importorskip("torch.optim.adam")._single_tensor_adam
    if adam.matches_reference(reference, dtype):
        assert share > 0.9


def test_write_of_a_wrapped_step_is_in_the_checksum():
    def wrap_step(model, optimizer):
        def step_and_clamp(step=optimizer.step):
            step()
            model[2].data.clamp_(-1, 1)

        optimizer.step = step_and_clamp

    assert train_and_compare(torch.float32, wrap_step) == 0
