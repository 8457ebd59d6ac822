"""The exact square roots of an update leave compiled code traceable."""

import torch

from epochfence.torch.optim.square_root import ExactSquareRoots


def test_compiled_function_takes_square_roots():
    @torch.compile(fullgraph=True, backend="eager")
    def scale_gradient(gradient, variance):
        return gradient / variance.sqrt()

    with ExactSquareRoots():
        result = scale_gradient(torch.tensor([6.0]), torch.tensor([4.0]))
    assert result.tolist() == [3.0]
