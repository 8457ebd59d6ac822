# Keeping limited links full

**Problem.** With 14 to 16 groups the all-to-all plan took far longer than a ring at link rate. All
figures are the all-reduce's time over that ideal.

**One flow at a time (failed).** Each lane sent one frame at a time in a rotating order, with
`TCP_NOTSENT_LOWAT` at 32 KiB. On one host with namespaces (`all_reduce.py --link-mbit 100 --kib 8192`):

| Groups, algorithm | All flows | One flow, one lane | One flow in each of two lanes | Ring |
|---|---|---|---|---|
| 8, CUBIC | 1.10 | 1.00 | 1.14 | 1.00 |
| 16, CUBIC | 1.17 | 1.00 | 1.26 | 1.00 |
| 8, BBR | 1.23 | 1.56 | 1.62 | 1.05 |
| 16, BBR | 1.44 | 2.29 | 1.90 | 1.03 |

The 1.00 was lockstep on a single block. With two blocks and Reno it became 1.5 to 1.7, and 2.0 to 2.6
with a 5 ms packet queue, on a loaded host. We suspect that BBR paces a flow that was idle by its old
estimate.

**A ring (rejected).** It is the best plan on one host. But its partial sums are float32, which is 1.5
times the bytes for bfloat16 gradients. On 16 virtual machines with a 2 ms round trip it was bound by
latency: with no limit on the links it took 1.4 to 2.2 s for 32 MiB, and all-to-all 0.4 to 0.6 s.

**Fixed rates (0.3.0; replaced by the windows below).** `SO_MAX_PACING_RATE` gives each flow its share of the bytes. On those 16 machines
with 200 Mbit/s links and 24 MiB, the true rate, set by hand, gave 1.03 with both algorithms. Equal
shares gave 1.37, because two lanes had three blocks. The rest is the estimate:

| Controller | 16, CUBIC | 16, BBR | 4, CUBIC | 4, BBR |
|---|---|---|---|---|
| None | 1.17-1.23 | 1.07-1.36 | 1.16-1.19 | 1.05-1.09 |
| The rate of an unpaced operation, held | 1.28 | 1.15-1.20 | 1.21 | 1.02 |
| The largest recent rate plus 2%, always probing | 1.02-1.16 | 1.04-1.31 | | |
| Probe until delivery falls short, then hold (0.3.0) | 1.10 (to 1.19) | 1.13-1.36 | 1.04 | 1.01 |

The member with the lowest estimate sets everyone's time, which is why holding the first estimate
lost. With BBR and 16 groups the first estimate was 10% too high, so pacing gained little. The last two
controllers are within each other's spread.

Pacing `two_level` by shares gave 1.7 to 1.9 against 1.14 to 1.26, since its rows and columns are needed
in turn. Pacing only its rows gave 1.3 to 1.5. It stays unpaced. Samples count only after the last
tensor is submitted; before that they would measure the backward pass.

With BBR and 3 s of queue, one job stayed at a step of 24 s, against an ideal of 5.3 s. The estimate was
then the median of the samples. It is now at least their mean, and pacing pauses, for twice as long each
time, after a paced operation that took 10% longer than the last unpaced one.

**The plan above 16 groups.** 24 groups on one loaded host, 16 MiB, 60 Mbit/s, 100 ms queues; the median
of two samples. No variant is clearly better with both algorithms, so `two_level` stays.

| Variant | CUBIC | BBR |
|---|---|---|
| `two_level` | 1.15 | 1.22 |
| With 128 KiB frames and 8 blocks in progress | 1.15 | 1.14 |
| The same in one lane | 1.07 | 1.27 |
| With 32 KiB frames in one lane | 1.66 | 1.66 |
| `direct`, paced, one lane | 1.23 | 1.28 |
| `ring`, one lane | 1.19 | 1.23 |

## Windows in place of rates

A fixed rate wastes the share of an idle flow, and the flows of `two_level` are idle in turn. A window
does not: with fewer active flows the queue shortens and the others speed up. It also tolerates a wrong
estimate, which only changes the queue's length.

The first comparison set fixed values on one host: 30 groups, 18.3 MiB, 27 Mbit/s, 60 ms packet queues.

| Limit per connection | CUBIC | BBR |
|---|---|---|
| None | 1.04 | 1.13 |
| `TCP_WINDOW_CLAMP` of 20,000; 40,000 | 1.05; 1.01 | 1.06; 1.05 |
| `SO_SNDBUF` of 40,000 (rejected) | 1.24 | 1.37 |

One host hides most of the problem, so the rest ran on separate virtual machines with 9,000-byte packets
and a 2 ms round trip. A link's queue held 23 packets. Each cell is the second and third all-reduce of
9.15 MiB at 27 Mbit/s, in four blocks at 30 groups and two at 16. The rows of a table ran minutes apart.

| Change, each added to the row above | 30 groups, BBR | 16 groups, BBR |
|---|---|---|
| 0.3.0 | 1.44, 1.39 (CUBIC: 1.17, 1.20) | 3.2, 5.4, on other machines |
| Windows of 2 segments, fragments and the 20 ms timeout | 1.06, 1.07 (CUBIC: 1.07, 1.07) | 1.12, 1.17 |
| 3 segments instead | 1.09, 1.07 | |
| 1 segment instead | 1.25, 1.24, on slower hosts | 1.05, 1.03 |

The 20 ms retransmission timeout alone is harmful on such a link: 2.1 with BBR, against 1.8 without it in
that series. With windows it changed nothing measurable. Its gain is with small gradients
(reference-deployment.md). Eight blocks in place of four, one lane, and CUBIC forced on the sockets
gained nothing at 30 groups.

**Sizing, and two mistakes.** The peak of 0.2 s samples gave members windows of 1 to 3 segments, and
1.22 to 1.31. A whole operation's mean is nearly equal on all members. Dividing 50 ms of it among all 9
connections then gave 1 segment, and a whole job's step was 1.25 times the ideal with both algorithms:
worse than 0.3.0 with CUBIC. The column flows are mostly idle, so the divisor is now
(Σ bytes)² / Σ bytes², which is 5.6 there and 15 for `direct` with 16 groups.

**The hosts matter as much as the code.** One fixed setting gave 1.04 and, 20 minutes later, 1.12, when
two machines were losing CPU time to their hosts. I first blamed the fragments, and then short segments.
With up to 20% of a core stolen, 2 segments gave 1.14 to 1.23 and 3 segments 1.07 (CUBIC), so the
windows hold 70 ms.

Faster links, 24 MiB at 200 Mbit/s, with 50 ms; the median of five all-reduces:

| Groups | CUBIC: 0.3.0, windows | BBR: 0.3.0, windows |
|---|---|---|
| 4 | 1.18, 1.09 | 1.10, 1.09 |
| 8 | 1.22, 1.06 | 1.10, 1.04 |
| 16 | 1.21, 1.07 | Not finished |

## Aborts

An abort left up to a 1 MiB frame and a full send buffer on each connection. A paced connection now has
`TCP_NOTSENT_LOWAT`, and a byte between fragments can abandon the frame. Resetting the connection would
also empty the buffer, but the peer would report a failed link, and a handshake on a full link is slow.

The time from an abort after 2 s until 29 groups have repeated the all-reduce, with BBR. The ideal is 5.5 s.

| Change, each added to the row above | Seconds | 29 groups without an abort |
|---|---|---|
| 0.3.0 | 10.1, 11.4 (CUBIC: 8.2, 8.5) | |
| Windows | 7.7, 7.8 | |
| Fragments | 7.6, 7.4 | 6.9, 6.8 |
| A slice for every member, on slower hosts, where 30 groups took 6.8 s | 6.8, 6.9 | |

So stale bytes were the smaller part. With 29 groups, four rows had a member without a slice, and their
other members sent 10% more than a ring. Rows of up to 10 now slice by their own length, and a column is
an interval with one owner in each row. Longer rows lose under 5% per missing slice, and would get twice
the column frames, so they keep common slices.
