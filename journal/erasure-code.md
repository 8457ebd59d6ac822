# An erasure code for the update log

## Problem

Three copies cost each of 8 holders 0.375 updates per step. Two parities tolerate the same two lost disks with 1/6.
Every member has the whole update in memory, so it computes its own parities, and no byte crosses the network.

## Library

One parity of six 4 MiB chunks, on one core, in GB/s of input:

| Option | Rate | Verdict |
|---|---|---|
| `pyeclib`'s interface, with ISA-L | 0.6 | It copies its input, computes the whole row and adds headers of its own. |
| `zfec` | 1.8 | It is as slow as the disk. |
| The ISA-L library in `pyeclib`'s wheels, through `ctypes` | 24 | Chosen. It needs no copy and no GIL. The wheel's layout is not an interface, so the version is pinned, and a test compares the parities with RAID 6's formula. |
| `isal` | | Its wheels export no erasure code functions. |

## What it cannot keep

Copies survive more than P7 promises: 86% of all triples of 8 holders, and an adjacent half. No code does that with 0.2 updates per
holder, since four holders then have only 0.8 updates. So the choice depends on what is known to fail together.

| Option | Verdict |
|---|---|
| One row across all holders, always | It would lose a job with a declared zone, or with three groups on one of its machines. |
| Rows with at most two entries per domain | It survives one domain, but copies survive one domain and another disk. Not built. |
| Copies if some but not all holders share a domain or a host | Chosen. Such jobs keep exactly their former placement. |
| Rows short enough for any adjacent third of the groups | Chosen, for undeclared zones. From 9 groups on it costs little: 0.185 instead of 0.143 at 9. A first version let the third wrap around the group numbers, which cost 0.222. |
| The code above 14 holders | Copies cost at most 0.2 there, and survive more absent machines. Not used. |
| The code below 8 MiB | Not used. A 32 MiB update took 10 ms with both layouts at 8 holders, so a smaller one gains little time. |
| The code for checkpoints | Not built. Pins, uploads, restore points and reused files all assume plain chunks. |

A parity has no digest in the manifest, because a member computes only its own. The rebuilt chunk's digest verifies it.
Parities are more indexes in the existing chunk protocol, so they share its fencing, timeouts and handling of corrupt sources.

## Measurements

`benchmarks/erasure_code.py`, with a 256 MiB update on a shared disk, three alternating runs, in ms. A fetch starts with empty page caches.

| Holders | Layout | Updates per holder | Write | Fetch | Fetch without one holder | Without two | Triples survived |
|---|---|---|---|---|---|---|---|
| 4 | Copies | 0.750 | 130, 117, 113 | 262, 273, 319 | 313, 207, 337 | 187, 155, 274 | 0 |
| 4 | Code | 0.500 | 94, 68, 90 | 182, 159, 204 | 288, 195, 258 | 247, 218, 227 | 0 |
| 8 | Copies | 0.375 | 47, 63, 56 | 244, 261, 297 | 255, 242, 268 | 249, 234, 231 | 86% |
| 8 | Code | 0.168 | 41, 38, 44 | 176, 161, 181 | 218, 210, 212 | 247, 215, 216 | 0 |
| 14 | Copies | 0.215 | 38, 36, 37 | 283, 331, 262 | 257, 327, 252 | 279, 279, 164 | 96% |
| 14 | Code | 0.109 | 30, 27, 29 | 189, 173, 169 | 222, 214, 213 | 203, 234, 210 | 62% |

Each write is a store's first, so it includes the page faults of the parity buffer. Decoding was expected to slow a heal, but stays within the copies' range.

A cold start has only 1/n of each update on its own disk instead of 3/n. The [bound on its duration](cold-start.md) therefore asks for checkpoints
sooner: every 12 steps of 2 s instead of 16 at 8 groups. That takes back a part of the gain.
With checkpoints, a real job of 8 groups wrote 0.289 updates per member and step, against 0.496 with copies, in one run each of
`disk_writes.py --groups 8 --state-mib 27 --gradient-mib 9 --steps 48`. A code for checkpoints, or a measured link rate in that bound, would be the next gain.
