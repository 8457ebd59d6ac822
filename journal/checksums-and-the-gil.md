# Hashing and copying beside a Python trainer

Checksums run while the trainer computes. One thread hashes 26 GB/s from memory here, so the cost
is not the hash but each release of the GIL: a handover between our own threads, or 5 ms when the
trainer runs pure Python. Figures are from `heal_transport.py state`, 256 MiB, one run each.

| Change | Before | After |
|---|---|---|
| Gradient blocks of 4 MiB instead of 512 KiB (16 tensors) | 77 ms | 9.5 ms |
| One thread, and those blocks, when gradient pieces are small (5,000 tensors) | 251 ms | 37 ms |
| Hash small tensors in place with the GIL held, instead of joining them first | 38 ms | 25 ms |
| The same, beside pure Python | 103 ms | 48 ms |

The wrong guess was that blocks should fit in L2: 8 threads making 1,500 short numpy calls spent
their time passing the GIL. The 64 KiB slices rely on xxhash keeping the GIL for small inputs,
which was seen with 4.1; a version that does not is slower but correct.

Large tensors took 100 ms beside pure Python, against 6 ms alone: each of 128 chunks waits a 5 ms
switch interval to get the GIL back. Holding the GIL would take that time from the trainer, and a
native loop needs a compiler or binary wheels. `map_parallel` instead lowers the interpreter's switch
interval to 0.1 ms while it runs. In two alternating runs at a load above 100, hashing beside pure
Python fell from 47 and 54 ms (34 and 17 ms alone) to 24 and 17 ms (29 and 15 ms alone).

A permuted dense array is hashed in memory order, with the order in the layout digest, because C
order would need a transposing copy on every step. Strided arrays are copied chunk by chunk, with
no mirror.

## Copying and hashing in one pass

A rollback and an install copy the shard to the live arrays and then hash those. Hashing each block
right after its copy saves the second read from memory, but each block costs GIL handovers of 40 to
70 µs. Milliseconds, median of 15, 8 threads:

| Block | Two passes | 512 KiB | 1 MiB | 2 MiB | 4 MiB (chosen) | 8 MiB | 32 MiB |
|---|---|---|---|---|---|---|---|
| 256 MiB, one process | 12.4 | 84 | 42 | 11.8 | 9.4 | 9.7 | 11.9 |
| 256 MiB, 7 processes at once | 17 to 30 | | | 13 to 30 | 12 to 24 | 12 to 24 | 17 to 28 |
| 1 GiB, one process | 44 | 221 | 102 | 63 | | 36 | 40 |

The columns below 2 MiB and the 63 are from an earlier run on a busier machine. Arrays that overlap
or have gaps keep two passes, since a later block's copy can change bytes that were already hashed.

## Small tensors

| Hash; save; restore, ms (2 alternating runs) | Before | After |
|---|---|---|
| 4,000 x 256 B: views are created once, not on each call | 1.6; 1.3; 3.1 and 4.3; 3.7; 8.4 | 0.65; 0.75; 1.4 |
| 5,000 x 52 KiB: the same, and one thread for tensors that keep the GIL | 40 to 47; 39; 77 to 80 | 15 to 18; 23 to 29; 35 to 39 |

The views alone left the second row within the noise.
