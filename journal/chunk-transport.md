# Scheduling chunks among sources and learners

One survivor must heal 31 learners in twice the time of one heal. Measured with
`heal_transport.py mass --size-mib 128`, tc tbf at 200 Mbit/s in both directions of every member,
with no updates flowing.

| Design | Seconds | Bytes sent by the seed / shard |
|---|---|---|
| One learner | 5.44, 5.52, 5.44 | 1.0 |
| 31 learners: rarest first, and the seed sends its least served chunks first | 12.1 (one run) | 1.55 |
| The same, and a source uploads to at most 3 learners at once | 7.57, 7.79, 7.58 | 1.17 to 1.25 |

Without the limit, 31 chunks leave the seed at 1/31 of the speed each, so none can be forwarded
until late. A refused request returns the source's current availability, so it doubles as a probe.

Sources send from the saved copy without a lock. A save may overwrite a chunk in flight; the
receiver's digest rejects it, and a trailing byte tells that apart from corruption. A duplicate of
an overdue request receives into a private buffer, and is copied only after the original's socket
is shut down.

## Throughput

The first 1 GiB runs from 7 sources gave 1.05 and 1.25 GB/s, with 40 ms per 8 MiB request. The
staging buffer had never been touched, which a real member's has, since it saves step 0 first.
With that corrected in the benchmark, and more streams allowed while requests take up to 100 ms
(the two were not measured separately), runs gave 3.8 to 5.8 GB/s. So the 5 GB/s target is met
in only some runs. The install (verify, copy, verify the live arrays) is 42 ms of about 200.

Alternating 8 streams, 16 streams and no `TCP_NOTSENT_LOWAT` at a load average of up to 40 gave
2.1 to 2.8, 1.6 to 4.6 and 1.9 to 4.7 GB/s: noise, so nothing was changed. Repeat it on an idle
machine.

Each request costs several GIL handovers at both ends, and a trace showed 2 to 4 ms from a request to
its header. One source, 1 GiB, medians of 7 heals in ms, at a load of 10 to 16:

| Change | Milliseconds |
|---|---|
| None: 12 streams, requests of 8 MiB | 242, 265, 196, 261 |
| 6 streams; 24 streams | 241; 263 |
| `TCP_NOTSENT_LOWAT` of 4 MiB | 192 |
| Requests of 32 MiB (chosen, for objects of 32 such requests) | 156, 181, 208 |
| And that `TCP_NOTSENT_LOWAT`; and 8 initial streams; and 16 streams | 234; 186; 172 |
| Requests of 64 MiB | 229 |

With that and the one-pass install, `heal_transport.py heal --size-mib 1024` rose from 4.1 GB/s (3.3 to
5.0) to 6.0 (4.9 to 7.0) in 6 alternating runs at a load of 36 to 60. Alternating with torchft at a
load of 23 to 28, it gave 5.3, 6.5 and 4.1 GB/s against 1.7, 2.2 and 2.1.

## Latency

From `follow` to the reply takes 6 ms for a small update: two round trips and about nine thread
wake-ups. A trace showed all 8 streams of a 16 MiB update going to the first source that answered,
so a source now gets 2 until others have been asked. That spreads the load; its effect on latency
was within the noise (55 ms before, 38 and 48 ms after). Sending a small update with its manifest
would save one round trip.

With a 4 MiB state, so that the apply and the checksum do not count, a 16 MiB update from 7 sources
took 19 to 23 ms (p50, 7 runs, load 25 to 45). It was split into as many requests as there are
streams, each with its thread wake-ups. Four requests on a fast link give 14 to 20 ms. Sending all
four to the first source that answers gave 13 to 19 ms, which is noise, and was not kept. The
scheduler's Python code holds the GIL for about 3 ms per update.

For the 1 GiB copy, alternating 8, 12 and 16 streams at a load of 25 to 45 gave 3.7 to 5.3, 4.1 to
5.1 and 3.9 to 5.9 GB/s. A trace of a 5.2 GB/s run has 25 ms of connecting and ramping up, 140 ms
of transfer and 42 ms of install. Dropping the install's first verification would save 10 ms, but a
flipped bit in the staging buffer would then destroy a usable live state.
