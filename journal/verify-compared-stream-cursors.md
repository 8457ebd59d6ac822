# `verify` reported a stream's cursors as undeclared state

**Found by.** The model tester `adapter` (program-5).

**Symptom.** `verify` exited with 9 for a NumPy program on a Hugging Face stream with a batched `map`.

**Cause.** A resumed stream's `state_dict()` may have other bytes for the same position, and the trace included the table of cursors.

**Fix.** The trace omits that table, as it does with the PyTorch adapter. Other items would still show in the weights.

**Test.** `test_trace_of_verify_omits_the_cursors` in `tests/torch_adapter/test_stream_finalizers.py`.
