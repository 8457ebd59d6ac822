# A write of the loop was undone with only a warning

The model tester `known` overwrote a tensor once in a job of one group, which finished without the write. One
failed verification was always taken for a flipped bit.

A comparison with the saved copy cannot measure the change, since that copy is made while the loop runs and
may include the write. So after an update with one contributor, a rank adds up the state's words in 509
columns. If a failed verification finds more than four changed sums, it raises an `unsaved change` error. That
costs one pass over the state in such steps, and a burst of memory errors ends such a job. Smaller writes, and
writes in only some of several contributors, are still undone.

Test: `tests/member/test_single_group.py`.
