# Operands exceeded the frame limit

**Found by.** A model tester of the data plane (limit-6). Two groups with `--reproducible` and 512 MiB of bfloat16 gradients saved no step, and the status blamed the links.

**Cause.** Blocks were sized by their results, with frames of up to 4 MiB. A binned operand has 4.03 times the bytes of a bfloat16 result, and 4.5 times those of a float64 result.

**Fix.** A block is also bounded by the widest of its three element types. Only blocks that exceeded the limit change.

The senders of all connections now check each frame against their receiver's limit. The all-reduce fails with an internal error. Any other sender logs an error with its stack
and gives up the connection, as the receiver did before, so that one oversized message cannot end the service.

**Tests.** `tests/collective/test_frame_limit.py`, `test_oversized_frame_is_not_started`, and two tests of senders in `tests/protocol/test_framing.py`.
