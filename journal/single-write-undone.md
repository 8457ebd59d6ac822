# A write of the loop was undone with only a warning

The model tester `known` overwrote a tensor once in a job of one group, which finished without the write. One
failed verification was always taken for a flipped bit.

A comparison with the saved copy cannot measure the change, since that copy is made while the loop runs and
may include the write. So after an update with one contributor, a rank adds up the state's words in 509
columns. If a failed verification finds more than four changed sums, or a change that is no power of two and
so no flipped bit, it raises an `unsaved change` error. That
costs one pass over the state in such steps, and a burst of memory errors ends such a job.

Other writes are still undone. One that equals a few flipped bits, or a write in only some of several
contributors, leaves the same bytes as the corruption that a job must survive. Read-only NumPy arrays would
tell the two apart, but Cython, ctypes and DLPack refuse them in correct programs, and PyTorch ignores the flag.
`mprotect` works on whole pages, which a small tensor shares with unrelated heap objects, and the state is the program's own memory.
Repeating the step does not repeat a write that depends on the process or follows `submit_gradients`.

Test: `tests/member/test_single_group.py`.
