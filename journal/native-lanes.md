# Native lanes

## Problem

An encrypted all-reduce of 1 GiB took 1.3 to 1.7 times as long as Gloo's, and a member used 2.3 cores however many it had.
Unless stated otherwise, figures are for 4 groups and 1 GiB of float32 over loopback, on a 32-vCPU AMD EPYC virtual machine
whose host had other tenants. *Intel* figures are from a machine at a load average of 40 to 80, where only CPU time is reliable.

## Python threads or native code

Two prototypes ran the same lockstep schedule, without headers, aborts or memory checks. One was C with OpenSSL's VAES AES-GCM and
256 KiB frames. The other called `cryptography`, `xxhash` and the sockets from one Python thread per core. Seconds in three runs:

| | 3 cores per group | 6 cores per group |
|---|---|---|
| Gloo | 1.03, 0.94, 1.02 | 0.91, 0.90, 0.98 |
| C | 1.04, 0.98, 1.02 | 0.53, 0.54, 0.53 |
| Python, 256 KiB frames | 1.13, 1.03, 1.08 | 1.04, 1.01, 0.99 |
| Python, 512 KiB | 1.05, 0.97, 0.99 | 0.63, 0.62, 0.61 |
| Python, 1 MiB | 1.16, 1.03, 1.05 | 0.70, 0.64, 0.62 |
| Python, 2 MiB | 1.38, 1.16, 1.17 | 0.87, 0.81, 0.73 |
| C, beside a busy Python thread | 1.30, 1.32, 1.42 | 0.69, 0.71, 0.65 |
| Python, 1 MiB, beside one | 1.33, 1.27, 1.32 | 0.90, 0.89, 0.85 |

Python ties on 3 cores, but is 14 to 17% slower on 6, and 26 to 31% beside Python code. Small frames are limited by the GIL, at
about 30 µs per handover, and large ones leave the cache between the cipher and the kernel. Native code separates the two sizes:
Python handles frames of up to 4 MiB, and one call moves a frame as records of 256 KiB. So the native module is only the record
layer. It serves every connection, and knows nothing of plans, epochs or headers.

## The cipher

Native code needs a C function that it can call without the GIL. GB/s on one Intel core, in the cache:

| Library | GB/s | |
|---|---|---|
| `cryptography`, AES-256-GCM with VAES | 9.7 | Its OpenSSL is linked statically, and neither its symbols nor its cffi module offer a cipher. |
| The system's OpenSSL 3.0 | not measured | It has no VAES, and needs headers at installation. |
| PyNaCl, AEGIS-128L | 11.6 | It has wheels everywhere, but no VAES. This is the fallback if pyaegis is abandoned. |
| pyaegis: 128L, 128X2, 256X2 | 11.2, 14.5, 12.9 | |
| pyaegis: 128X4; 256X4 (chosen) | 29.6; 27.8 | It builds from source with a C compiler. |

The costs are a young dependency, whose cffi objects we use, and a cipher without FIPS approval. AEGIS-256 has no data limit
that a connection can reach, so the rekeying after each GiB is gone. No CPU without VAES was measured.

## What each change gained

Each row adds one change. Milliseconds on 6 cores per group, in three alternating runs with one or two samples each. The host was
quiet only in the first; in the second, the vCPUs waited for it a tenth of the time.

| Version | Milliseconds | CPU seconds per member |
|---|---|---|
| 0.5.0 | 1,558, 1,335, 1,662 | 3.7, 3.1, 3.7 |
| Native records | 1,030, 1,433, 907 | 2.6, 2.3, 2.2 |
| All contributions first, for the [crash repair](repair-and-early-operands-model.md) | 1,175, 1,387, 973 | 2.7, 2.4, 2.3 |
| 8 lanes and 4 MiB frames, instead of 3 and 1 MiB | 713, 1,116, 727 | 3.2, 2.4, 2.3 |
| One hash per received byte, fused with the sum; stores that bypass the cache | 581, 769, 620 | 2.5, 2.1, 2.1 |
| The last, but with 1 MiB frames | 895, 1,613, 1,262 | 2.7, 3.0, 2.9 |
| The C prototype | 561, 1,184, 878 | 2.8, 3.1, 3.1 |

The parts of the fifth row were timed separately only on Intel. Omitting the hash on receipt took 512 MiB from 763 and 792 CPU ms to
674, and all three parts to 591. A loop that ciphers into cold memory had 8.4 GB/s, and 10.5 in place with a non-temporal copy; with a
saturated memory bus, 2.1 and 5.7. What remains is 43% kernel, 32% cipher and that copy, 15% sums and hashes, and 8% Python.

**Hashes.** The tags cover the wire, but the header's checksum also covers the sender's memory and the receiver's. A sum verifies its
operands, and the update's seal the results, so the hash on receipt was a duplicate. Two cases still need it: a forwarded result gets a
new checksum, and the bitmap of sparse rows is in no update. In both, a flip at the owner would otherwise be accepted by others.

**Lanes** cannot follow the core count, since all members must agree on them. They follow the size, and the kernel schedules 8 threads
on fewer cores: on 3 Intel cores, 8 lanes took 781 CPU ms and 3 lanes 775. Lanes beyond the old counts connect on first demand.

**Frames** stop at 1/64 of the payload per block. Larger ones would help from 8 groups on, where 1 GiB has frames of 2 MiB or less and
the GIL limits the rate again. But the crash repair needs each lane's first copies to be a small part of its gather, and 8 blocks per
lane already make that part larger than before. That cost was not measured.

More lanes and larger frames cost a little on limited links. Intel, 4 groups and 512 MiB, two alternating samples in ms:

| Case | 3 lanes, 1 MiB frames | 8 lanes, 2 MiB frames | Ideal |
|---|---|---|---|
| 1 Gbit/s | 6,514, 6,528 | 6,577, 6,736 | 6,490 |
| 4 Gbit/s | 1,779, 2,524 | 1,679, 1,853 | 1,622 |
| 4 Gbit/s: an abort, and the repetition with 3 groups | 1,508, 1,529 | 1,595, 1,743 | 1,442 |

## Heals

`heal_transport.py heal --size-mib 2400 --sources 2` went from 1.2-1.4 to 3.5-4.3 GB/s on Intel, with the native records as the only
change to the transfer. Bypassing the cache won all six alternating pairs there, in both orders: 3.1 to 5.5 against 2.0 to 3.5 GB/s, at
about equal CPU time.

**Prefaulting the live arrays failed.** A thread called `MADV_POPULATE_WRITE` on them during the copy. With huge pages, faults are not
the install's cost: 2.5 GB took 0.38 to 0.44 s on new pages and 0.36 to 0.43 s on resident ones, and the prefault 0.2 s more. In a job of
0.8 GB, the heal fell from 3.05, 3.30 and 2.49 GB/s to 2.80, 1.81 and 1.51. The staging buffer was already resident.

**The install remains,** at 30% of a heal over loopback. It could overlap the copy only by writing the live arrays early, while the
warm-up step reads them and before the snapshot is known to be in the job's history.

## Compression

At full size, the codec costs more than the all-reduce that it shortens. Nanoseconds per bfloat16 value on one Intel core, for `int4`:

| Version | Encode | Decode |
|---|---|---|
| Before | 2.12, 2.35 | 0.84, 0.95 |
| An AVX-512 clone | 2.42 | 0.97 |
| The Hadamard transform in registers (kept) | 1.87 | 0.59 |

The encoder's profile is flat, with five dependent horizontal sums per unit.

## Tried without gain

CPU ms for 512 MiB on Intel, against 763 and 792: Reno 792; `TCP_NOTSENT_LOWAT` of 256 KiB 779; socket buffers of 256 KiB 860.
Software prefetches before the cipher lowered its rate from cold memory from 8.1 to 7.0 GB/s. A native loop over all of a lane's
sockets was not built: a 4 MiB frame needs only 1.3 sends, 1.5 receives and 0.6 polls.

## Fuzzing

`tests/protocol/fuzz_records.c` passed a million streams under AddressSanitizer and UndefinedBehaviorSanitizer, and the test suite
runs 5,000. It found each of four planted defects in bounds and counts, and none in the code. It is seeded, not coverage-guided. The
tests of the records and the sums also passed once with `_records.c` and `_sums.c` built under both sanitizers.
