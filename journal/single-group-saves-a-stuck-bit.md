# One group saves a stuck bit

**Found by.** The inventory of known issues (K125). It stays open.

| Option | Result |
|---|---|
| Apply the second time in other memory | An optimizer updates the program's own tensors, so the library cannot give it another copy. Not built. |
| Invert the state, hash it and invert it again in each step | For 256 MiB on one core it took 30 to 34 ms, against 8 to 9 ms for the checksum. It would find a stuck cell of the state, but none in the update's temporary arrays, and no fault of the processor. |
| Refuse an epoch of one group | It ends `--min-replicas 1` and jobs of one group, which the documents support. |

A fault that repeats in both applications looks like a deterministic update, so only another machine can reveal it. `test_stuck_bit_is_not_saved` is an expected failure.
