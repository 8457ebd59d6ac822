# The stall around an admission

## Problem

With 8 groups, 24 MiB and 200 Mbit/s (`benchmarks/crash_stall.py`), a step takes 1.95 s and the step of an admission 2.2 to 2.7 s. The target is 2.24 s.
I traced the arrival of each kind of frame per lane. The machine's load was 40 to 200 throughout.

| The hold lasts | Step | Where the time goes |
|---|---|---|
| As long as the exchange of operands, 0.9 to 1.0 s | 2.22-2.26 s | The learner receives a whole update, 1.05 s, where a member receives 0.92 s. The rest is the epoch change. This is the floor of the design. |
| Longer, 1.1 to 1.3 s | 2.35-2.55 s | The links idle. A learner needs 1.35 to 1.6 s for an update beside an all-reduce. |
| Shorter, 0.4 to 0.9 s | 2.48-2.64 s | The sockets' data, 0.15 to 0.2 s, belongs to the old epoch and is dropped. And the learner ended its gather 0.3 to 0.5 s after the members. |

## Why the learner was last

My first two guesses were its receive windows, which are computed from the bytes that it sends and so are too large, and slow start.
`TCP_INFO` at the senders refuted both. The flows to the learner had no loss and were never limited by a window, but had 4 packets in flight with a
congestion window of 16, beside 16 packets for each older flow. That fits TCP small queues, which allow a socket about two buffers in the local queue, and a buffer size
that shrinks with the connection's minimum round trip. An old connection has seen an empty queue, and one that was opened during the all-reduce has seen 30 ms. I did not confirm this in the kernel.

So the senders now keep the learner's results ahead of the other peers' further copies. Only an operation with a peer that sends nothing is affected.

| Change, each by itself | The learner's gather after a short hold, s | Step, s |
|---|---|---|
| None | 1.24-1.48 | 2.48-2.64 |
| Windows from the received bytes; not kept | 1.02-1.44 | 2.44-2.59 |
| Other peers may lead by one frame; not kept | 1.15-1.31 | 2.44-2.51 |
| The learner leads by one frame, one sample | 1.13 | 2.31 |
| **The learner leads by two frames** | 1.05-1.13 | 2.34, 2.36 |
| Operands do not wait for the learner's inventory | Unchanged | No measurable gain |

A slow flow's socket holds two frames that the queue counts as sent, which is why a lead of zero is not enough. The last change stays, since
a handshake takes several round trips, which matters on longer links than these.

## Not built

- **Deferring every admission whose hold would outlast the exchange.** It would cut the longest step by about 0.15 s. But the next step of the heal costs
  the members 0.1 s, and the job lacks a group for 2 s more.
- **Delaying an early admission until the exchange ends.** It would save the dropped data, a constant. The service can only predict that time, and with a long
  all-reduce the error would exceed the gain.

## Result

The mean over whole runs did not improve. With the benchmark killing another group each time, it was 0.44 and 0.39 s before the changes, and 0.64, 0.38 and 0.43 s
after them, at loads of 40 to 95. The lead shortens the admissions with a short hold, but most holds are long, and the noise is as large as the gain.
