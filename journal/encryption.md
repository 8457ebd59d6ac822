# Encrypting every connection

Only the handshake was authenticated. A relay between two members found a known tensor's bytes in both the
all-reduce and the heal, as it still does with encryption off.

## TLS or frames

Measured outside the product on a loaded host, with 1 MiB frames:

| | Plain | TLS 1.3 of Python's `ssl` | AES-GCM frames, Noise NNpsk0 |
|---|---|---|---|
| GB/s beside a Python and NumPy trainer | 1.06 | 0.07 | 1.03 |
| 2,048 handshakes on one core | 0.5 s | 9-11 s | 0.6-0.8 s |

Frames won both, and a pre-shared key needs no certificates. A native module could receive and decrypt a whole
request without the GIL, but needs OpenSSL's headers at installation. It was not built.

## Speed

AES-GCM runs at 7 to 8 GB/s on one core, and `cryptography` releases the GIL from 2 KiB on.
`heal_transport.py heal --size-mib 512`, three alternating runs at a load average of 50:

| Version | CPU seconds | GB/s | GB/s, `--busy-host` |
|---|---|---|---|
| New buffers for each frame | 1.43-1.49 | 0.67-0.68 | 0.21-0.26, in separate runs |
| Pooled buffers; the next header is read with its predecessor's frame | 0.89-1.23 | 0.73-1.02 | 0.25-0.26 |
| Also a switch interval of 0.1 ms during a request | 0.98-1.20 | 0.78-0.88 | 0.39-0.48 |
| Encryption off | 0.54-0.63 | 1.23-1.80 | 0.67-1.26 |

On an idle machine, a heal has 1.5 instead of 3.4 GB/s, far below the cipher's rate. A source cannot use `sendfile`,
and each frame takes the GIL five times. Steps on links of up to 5 Gbit/s are at most 3% longer.

All those figures have frames of 512 KiB. Later alternating heals, at a load average of 20 to 30:

| Version | Runs | CPU seconds | GB/s |
|---|---|---|---|
| 512 KiB, a pool of 16 buffers | 6 | 1.33-1.84 | 0.64-1.07 |
| A pool of 96 | 3 | 1.58-1.77 | 0.81-1.03 |
| 2 MiB, a pool of 16 (chosen) | 6 | 0.99-1.31 | 1.11-1.52 |

An all-reduce of 4 groups took 29-34 ms before and 33 ms after for 16 MiB, and 263-332 and 242-284 ms for 128 MiB.
The pool can now keep 33 instead of 9 MiB. The figures below also have 512 KiB.

`heal_time.py single` on 50 Mbit/s links, at a load average of 90 to 160, took 21.3 to 23.6 s with encryption
(1.06, 1.16 and 1.28 times the ideal) and 19.6 to 22.3 s without (0.97, 1.09, 1.12).

A service's side of a handshake takes 0.2 ms, about half of it in two X25519 operations. Reusing its ephemeral key
would save one, but Noise forbids that. The restart with 2,048 members and launchers takes 3.1 s, and 2.9 s with
only the handshake, so the frames are not its main cost. It was not profiled.

## What the frames changed elsewhere

- A frame is encrypted once, so a short write reports all its bytes but the last, and the caller returns with that one.
  The all-reduce compared a queued marker by identity, and CPython shares all one-byte `bytes` objects: the remainder
  of a header could have passed for the marker in an abort. Remainders are now memoryviews.
- A send's timeout applies to each frame, so the 50 ms for which a source sends from shared memory needed a deadline.
- Lost or flipped bytes close a connection before a checksum sees them. Three tests expected the older symptom: a corrupt
  chunk, bytes fetched twice, and a connection that stays open. Checksums are the only check with encryption off, so
  these tests keep their assertions in that mode, and also run encrypted.

## Later

The frames above were replaced by native AEGIS records, which need no OpenSSL headers. See [native-lanes.md](native-lanes.md).
