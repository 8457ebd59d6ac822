# A weight hid an outlier in an unweighted tensor

The model tester `core-record` saved a gradient of 1e10 beside gradients of 1, with `weight=65536`. The
largest value of all tensors was divided by the weight.

The tensors outside `weighted` are now measured separately, which costs a pass over them. The PyTorch adapter
skips that, since those tensors are its flags and buffers.

Test: `tests/member/test_weights.py`.
