# A bit that flipped in a stored gradient was saved

Model testers listed this documented limit. Frames got their checksums when they were sent, so nothing covered
the gradient buffer between `submit_gradients` and the all-reduce, which may last a whole stall.

Each stored block now has a checksum, as do sparse rows. The all-reduce verifies a block once it has summed or
hashed its last element, and on a mismatch withholds that output, so no group finishes. A check after the
all-reduce would be too late, since a recovery keeps an update that the others have acknowledged. The group
computes the step again, and is removed if that repeats. The two hashes took 45 ms of CPU time per 256 MiB on a
loaded machine. The program's arrays, and parts that wait for the previous commit, are covered only once stored.

Tests: `tests/collective/test_corrupt_inputs.py`, `tests/member/test_corrupt_gradients.py`.

A second model tester flipped bits in two more copies, and both were saved: a peer's part that waited for a slower
group, and the copy that waits for the previous step's commit. Both, and partial sums, are now verified when they are
used, which costs one or two more hashes of each. A flipped sparse index crashed the member before its verification,
and now repeats the computation.
