"""The mean gradients that hooks see survive later steps, with no needless copy."""

import numpy as np
import pytest

torch = pytest.importorskip("torch")

from epochfence.torch.backward.gradients import GradientBuckets  # noqa: E402
from epochfence.torch.update_format import FORMAT_KEY  # noqa: E402


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("scale", [1.0, 0.5])
def test_exposed_gradients_are_not_overwritten(scale, is_streamed):
    parameters = {
        name: torch.nn.Parameter(torch.zeros(n))
        for name, n in {"a": 20_000, "b": 3, "c": 5}.items()
    }
    buckets, update, exposed = GradientBuckets(parameters, 1), {FORMAT_KEY: np.zeros(1)}, []
    for step in (1, 2, 3):
        for parameter in parameters.values():
            parameter.grad = torch.full_like(parameter, step)
        if is_streamed:
            buckets.buckets[0].pack_if_local()
        for key, array in buckets.collect_gradients().items():
            update.setdefault(key, np.empty_like(array))[:] = array
        for parameter in parameters.values():
            parameter.grad = None
        buckets.assign_gradients(update, scale, (), is_read_only=True)
        gradients = [parameter.grad for parameter in parameters.values()]
        exposed.append(buckets.copy_unless_disowned(gradients))
        assert (exposed[-1][0] is gradients[0]) == (scale != 1)
    for step, gradients in enumerate(exposed, 1):
        assert all((gradient == step * scale).all() for gradient in gradients)


@pytest.mark.parametrize("owner", ["numpy_source", "numpy_view", "torch_view"])
def test_streamed_gradient_that_the_program_shares_is_not_overwritten(owner):
    parameter = torch.nn.Parameter(torch.zeros(20_000))
    buckets, shared = GradientBuckets({"a": parameter}, 1), np.ones(20_000, np.float32)
    parameter.grad = torch.from_numpy(shared) if owner == "numpy_source" else torch.ones(20_000)
    buckets.buckets[0].pack_if_local()
    if owner != "numpy_source":
        shared = parameter.grad.numpy() if owner == "numpy_view" else parameter.grad[:5]
    update = {key: array.copy() for key, array in buckets.collect_gradients().items()}
    parameter.grad = None
    buckets.assign_gradients(update | {FORMAT_KEY: np.zeros(1)}, 0.5, (), is_read_only=True)
    assert (shared == 1).all() and (parameter.grad == 0.5).all()
