# torch's current TF32 setting crashed every Replica

**Found by.** The model tester `review` (program-1).

**Cause.** The description of the environment called `torch.get_float32_matmul_precision()`, which raises once `fp32_precision` has enabled TF32.

**Fix.** It reads `fp32_precision` of the CUDA and the oneDNN backend, which also reflect the older settings. The description only explains a replay mismatch, so its new keys affect no stored job.

**Test.** `tests/torch_adapter/test_precision_settings.py`.
