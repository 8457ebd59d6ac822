# A write of the loop was undone with only a warning

The model tester `known` overwrote a tensor once in a job of one group, which finished without the write. One
failed verification was always taken for a flipped bit.

A comparison with the saved copy cannot measure the change, since that copy is made while the loop runs and
may include the write. So after each update, and on admission, a rank XORs its state into 509 words of 64 bits. If a failed
verification finds one to four changed bits, at least 128 bits apart, it repairs them. Anything else raises an `unsaved change` error,
and so does a burst of memory errors.

The first version used sums, and only with one contributor. It missed a write in some of several groups, and an increment with a carry.

| Pass over 1 GiB, 8 threads, 11 alternating runs on a shared machine | Median (range) in ms |
|---|---|
| Hash alone | 20.4 (19.4 to 22.7) |
| Hash, then sums in a second pass | 47.6 (44.7 to 52.2) |
| Hash and sums per chunk | 44.5 (42.8 to 48.0) |
| Hash and NumPy XOR per chunk, with 1,024 columns | 41.3 (37.6 to 43.5) |
| Hash and XOR in C per chunk | 40.1 (38.8 to 43.8) |

Fusing gained little, probably since a chunk of 8 MiB exceeds the cache, so the XOR began as a second pass in NumPy. A [native hash](fused-hashes.md)
now computes it in its own loop, at no measurable cost. A sample of the state would miss a write of one row.

## Read-only arrays

A write of only such isolated bits, in some groups or in a job of one group, was still undone. Read-only NumPy arrays were first rejected, since
Cython, ctypes and DLPack refuse them in correct programs. They are now the default, and such a program names its arrays in `writable`.
NumPy's error is an ordinary crash, whose restart would skip a single write, so the Replica and the launcher treat it as an `unsaved change`.
A view inherits the flag and keeps it in the update, where its write is no unsaved change, so that error has its own message. NumPy does not list an array's views, so none can be unlocked.
PyTorch ignores the flag, but its version counters already refused every write except through `data`.

| Option for the remaining writes | Why not |
|---|---|
| Refuse every change | A write through `data`, an earlier view or native code leaves the same bytes and counters as a flipped bit, so each flipped bit would end a group. |
| `mprotect` | It works on whole pages, which a small tensor shares with unrelated heap objects, and the state is the program's own memory. |
| Repeat the step | That does not repeat a write that depends on the process or follows `submit_gradients`. |
| Replace `Parameter.data` with a property that tracks its aliases | It patches a class for the whole process, and misses `numpy()` and aliases from before the Replica. |

## Adjacent flipped bits

They count as a write, and ended the launcher with all its groups. Undoing them would also undo `parameter.data.add_(1)` on a scalar, and
restarting the group would skip such a write silently. So after a change of at most 8 bytes, which one failed memory chip can cause, the launcher
abandons only that group, and exits with 8 after the final export. A larger change is more likely a write, and still ends it at once.
[A later fix](flipped-burst-ended-launcher.md) replaced this rule.

Tests: `tests/member/test_single_group.py`, `tests/member/test_state_writes.py` and `tests/launcher/test_flipped_bits.py`.
