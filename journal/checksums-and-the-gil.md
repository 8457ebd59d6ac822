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
