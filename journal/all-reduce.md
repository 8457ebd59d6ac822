# All-reduce

Goal: at least Gloo's speed from 1 KiB to 512 MiB and from 4 to 256 groups, in pure Python, with
checksums and an abort that keeps connections.

All figures: `benchmarks/all_reduce.py`, loopback, a 32-core AMD EPYC virtual machine shared with
other work, Linux with BBR, torch 2.13. Medians in ms. Variants alternate within a run; between
runs the same variant moves by 20% or more, so compare within a row only. Gloo's time excludes its
division and has no checksums.

## Roofline, 8 groups x 16 MiB

A member sends and receives 28 MiB, hashes 44 MiB and sums 16 MiB.

| Probe | Result |
|---|---|
| One thread, 256 KiB in cache: send; receive; XXH3; add | 7; 15; 75; 37 GB/s |
| One thread, 16 MiB: XXH3; add | 17; 9.5 GB/s |
| 8 x 28 MiB over bare TCP, a sender and a receiver process each, no hash or sum | 15 ms |
| The same with two senders and two receivers each | 10-14 ms |
| Profile of one lane, in a 32 ms run | send 12.3, receive 6.1, hash 2.8, sum 1.8, wait 3.8 |

The kernel's copies are the limit. We take 16-20 ms against that 10-15 ms floor.

## Result with the defaults

epochfence / Gloo. `--groups N --kib ... --repeats R`, R from 3 (64 groups and up) to 30.

| Groups | 1 KiB | 1 MiB | 16 MiB | 128 MiB | 512 MiB |
|---|---|---|---|---|---|
| 4 | 1.3 / 2.2 | 2.8 / 3.6 | 18 / 24 | 86 / 141 | 397 / 614 |
| 8 | 1.3 / 3.6 | 2.3 / 4.2 | 15.6 / 23.2 | 111 / 160 | 546 / 782 |
| 16 | 1.7 / 10.6 | 3.5 / 13.1 | 21 / 34 | 183 / 270 | |
| 64 | 1.9 / 66 | 8.2 / 89 | 51 / 130 | | |
| 256 | 5.0 / 728 | 40 / 1500 | 243 / 1660 | | |
| 8 on 2 cores | 1.7 / 29 | | 65 / 94 | | |

- Three more runs of 8 x 16 MiB: 19.1 / 26.5, 18.8 / 26.3, 17.4 / 25.4. With `--pause-ms 200`:
  20.2 / 26.9.
- The weakest point is 4 groups at 1-4 MiB, a tie: 4.0 / 4.1 at 2 MiB, and one run of 7 samples
  lost at 1 MiB, 3.3 / 3.1.
- The first operation on new connections is slower: up to 59 ms at 8 x 16 MiB, Gloo up to 41.
- 64 and 256 processes oversubscribe the cores, which hurts Gloo's many hops most. These rows do
  not predict the ratio on separate machines.
- 2 groups x 16 MiB through a relay limited to 4 MB/s: 4.41 s, ideal 4.19 s.
- 8 idle members use under 1 ms of CPU in 3 s.

## What each change gained alone

| Change | Before | After |
|---|---|---|
| Two lanes, 8 x 16 MiB (one lane only tied with Gloo's 22.4) | 24.2 | 15.3 |
| `TCP_QUICKACK` after each frame, 8 x 1 MiB, mean (max) | 26.0 (131) | 2.9 (5) |
| The same, 8 x 4 MiB, mean (max) | 24.9 (161) | 6.4 (10) |
| Star instead of direct, 8 x 1 KiB | 1.68 | 1.13 |
| Tree instead of two-level, 32 x 1 KiB | 2.09 | 1.83 |
| One lane below 4 MiB, 4 x 2 MiB | 4.00 | 3.56 |
| Checking for calls between frames: `abort()` under load, 8 members sharing one interpreter, median (max) | 48 (158) | 5 (12) |

With a peer that does not read, `abort()` takes 1 ms (max 3).

**The BBR stall.** Medians hid it; single samples took 130-160 ms. My first guess was a garbage
collection in the forked benchmark, but `gc.freeze()` changed nothing. Cubic and Reno had no
outliers. The explanation that fits, not confirmed by a packet trace: the last segment of a burst
gets a delayed acknowledgement, BBR takes that as its bandwidth sample, and paces the next frames
at that rate. `TCP_QUICKACK` removes the outliers and leaves the administrator's congestion control
alone. Forcing Reno or Cubic also removed them, but cost 3-4 ms at 16 MiB after an idle pause. The
benchmark reports the mean and the maximum since.

## Topologies

| Case | direct | two_level | three_level | ring | star | tree |
|---|---|---|---|---|---|---|
| 8 x 64 KiB | 1.7 | 1.8 | | 3.4 | 2.1 | |
| 8 x 16 MiB, two lanes | 16.3 | 19.7 | 23.2 | 16.5 | | |
| 16 x 1 KiB | 2.7 | 1.8 | | 6.7 | 1.9 | 1.8 |
| 16 x 16 MiB, two lanes | 20.7 | 26.6 | | 25.8 | | |
| 32 x 1 MiB | 4.4 | 3.2 | 2.9 | 8.3 | | 5.5 |
| 32 x 16 MiB, one lane | 35 | 38 | 36 | 39 | | 82 |
| 64 x 1 MiB | 19 | 8.2 | 7.8 | 39 | | |
| 64 x 16 MiB | 54 | 51 | 66 | 91 | | |
| 256 x 1 MiB | | 40 | 35 | 344 | | |
| 256 x 16 MiB | | 243 | 292 | 566 | | |

Direct wins large payloads up to 16 groups; above, two-level is as fast with far fewer connections.
Star and tree use a subset of those connections, so the size need not be known at `set_epoch`.
A second lane gave 38 -> 33 at 32 groups, and nothing at 64 (51 -> 56), where the cores run out;
it may pay on separate machines with links above 2 GB/s.

## Tried without gain, 8 x 16 MiB

| Option | Result |
|---|---|
| 3 or 4 lanes | 17.9, 19.4 against 15.3 for two; probably interpreter lock handoffs |
| Frames of 128, 256 KiB, to stay in L2 | 42, 36 against 28: cost per frame outweighs the cache |
| Frames of 1 or 2 MiB | Within noise, and aborts wait longer |
| Window of 1, 2 or 8 blocks | Within noise on loopback; 4 is kept for links with latency |
| Fixed 4 MiB socket buffers | 17.7 against 15.7 |
| `TCP_NOTSENT_LOWAT` of 128 KiB | 18.1 against 15.7 |
| Sending results before contributions | 28.3 against 27.7 |
| Busy polling during an operation | 28.9 against 27.7 |

Not tried: shared memory would help only groups on one host.

## Larger frames and a third lane

The sections above have frames of 512 KiB, two lanes and a window of 4. On a host that was
about 1.5 times slower, 8 x 512 MiB only tied with Gloo. Each lane was busy: of its CPU time, sends took
34%, receives 23%, hashes 8% and sums 5%; most of the rest was the interpreter and its lock. Idle
machine, median of three runs, or of six at 8 x 512 MiB:

| Frame, window, lanes | 8 x 512 MiB | 8 x 128 MiB | 4 x 128 MiB | 8 x 16 MiB | 16 x 64 MiB | 32 x 32 MiB |
|---|---|---|---|---|---|---|
| Gloo | 794 | | | | | |
| 512 KiB, 4, 2 (before) | 773 | 252 | 187 | 30 | 184 | 187 |
| 512 KiB, 2, 2 | 762 | | | | 184 | 186 |
| 1 MiB, 2, 2 | 776 | | 166 | | | 163 |
| 512 KiB, 2, 3 | | 245 | 172 | 36 | | |
| 1 MiB, 1, 3 | 673 | 232 | 156 | 29 | | |
| 1 MiB, 2, 3 | | 213 | 154 | 30 | | |
| 1 MiB, 1, 4 | | 250 | | 36 | | |

At 8 groups neither change pays alone: a third lane with small frames adds lock handoffs, and large
frames on two lanes leave the copies on two cores. My first guess, that the scratch memory exceeded
the cache, was wrong: a smaller window changed nothing. A third lane lost 15% at 16 groups, where the
cores run out. A window of 2 on three lanes is a little faster than 1, but needs 42 MiB instead of
21. The windows were compared on loopback only. The cost of the third lane's connections to a
joining member was not measured.

With the new defaults, epochfence / Gloo, median of three runs:

| Groups | 1 KiB | 1 MiB | 16 MiB | 64 MiB | 128 MiB | 512 MiB |
|---|---|---|---|---|---|---|
| 4 | 1.0 / 2.1 | 2.8 / 3.5 | 21 / 25 | | 124 / 178 | 444 / 500 |
| 8 | 1.4 / 6.3 | 4.8 / 7.1 | 30 / 36 | | 186 / 232 | 705 / 843 |
| 32 | 2.6 / 40 | 7.3 / 46 | 60 / 91 | 266 / 308 | | |
| 64 | 2.7 / 103 | 11 / 102 | 102 / 190 | | | |
| 256, one run on a loaded machine | 6.8 / 924 | 54 / 1,656 | 254 / 1,729 | | | |

8 x 16 MiB did not change: 29.7 before and after.

**After an abort.** With one of 8 groups removed 5 ms into a 16 MiB all-reduce, the abort and the
repetition take 27 ms (26-29). An undisturbed all-reduce of 7 groups takes 19 (18-27). The
difference is probably the aborted attempt's bytes in the socket buffers; windows of 1 and 2 did not reduce it.

**`vmsplice`.** In a probe with one connection, it cut the sender's CPU time per GiB from 0.49 and
0.63 s to 0.39 and 0.40 s. Not built: the repetition of an aborted attempt overwrites results that
the kernel still references, so a peer would see a wrong checksum and reset the connection. Only
the inputs are safe, which are half of the bytes.

## Design decisions

- **`abort()` waits for the lanes to release the arrays.** If it only posted a request, a lane
  could hash and send inputs that the caller had already overwritten, and a peer would complete
  with a wrong mean under a valid checksum.
- **Success waits until the kernel has every frame**, so a finished operation has no state. The
  step cannot be saved before the peers have that data anyway.
- **No credits.** Within an operation, the window proves that a scratch slot is free. Across
  operations, the receiver stops reading and sends keepalives unrequested.
- **The receiver detects loss.** The sender may have succeeded already, so each frame and keepalive
  carries the count of frames sent.
- **Silence is counted in timer ticks**, so a member that was itself paused blames no peer.

## Removed topologies

`ring` and `three_level` were never the default, and no measurement above favours them. They were deleted after commit
e6a6e13, because the repair of an interrupted all-reduce needs every result to have one owner that holds all its operands.
