# A crash between the all-reduce and the acknowledgement

## Problem

Commit is pipelined, so survivors compute step s+1 while step s is checksummed. If a group dies after
its gradient is summed but before it acknowledges, s aborts. The rollback must wait until the
trainer returns from a computation that is then thrown away.

On the peer workload that window is 58 ms of a 264 ms step. A kill inside it stalled 0.31 s, other
kills 0.02 to 0.07 s, and the target is 0.1 s. With 256 groups of 8 and 1 s of computation it cost
1.2 to 1.5 s.

## Options

| Option | Result |
|---|---|
| Abort | The first default. Every saved gradient comes from a group whose checksum was compared. |
| Carry the step into the next epoch, as a recovery does | Built as `--applied-steps carry`. The survivors acknowledge the same bytes again and keep their speculative gradients. |
| Carry, after each group has hashed its state a second time during the all-reduce | Safe, but a further 27 ms of memory traffic on the critical path of every step. Not built. |
| Start no computation before the checksum is sent | About 35 ms on every step, to save 250 ms on a fifth of the crashes. Not built. |

The first version of `carry` still lost a computation in 1 of 13 crashes: a group answered that it
had not applied the step, and applied it before the directive arrived. A group now defers the apply
once it has answered.

## Choice

`carry` saves a wrong step if a group has corrupt weights and dies in the same step, and failing
hardware makes those two correlated. Wrong answers come before speed, so it is off, and the default
misses the target for the longest stall. At 256 groups of 8 with a crash every 15 s, the longest
stall was 1.15 and 1.47 s by default and 0.70 s with `carry`; the goodput did not differ measurably
([reference-deployment.md](reference-deployment.md)).

## Verified steps

A carried step is safe if each gradient in it is known to come from intact weights. So a group may
checksum its state again during the all-reduce and tell the service; that is the default, `verified`.

I hoped that the second checksum would hide behind the all-reduce. Peer workload, three runs each:

| Second checksum | Step, ms | All-reduce, ms |
|---|---|---|
| None | 256-262 | 36-37 |
| 8 threads | 278-284 | 47-52 |
| 1, 2 or 3 threads | 272-281 | 37-55 |

On loopback both are limited by memory, so it costs nearly its whole duration with any thread count.
With 400 Mbit/s links on 16 machines it cost nothing (1.57 s against 1.59 s). A late crash loses, on
average, only the length of the window, 58 ms, so paying 20 ms in every step is a bad trade. Groups
therefore verify only if a checksum takes under a fifth of the all-reduce. A threshold of one half
switched on and off by itself, since verifying lengthens the all-reduce that it is compared with.

`always-verified` is the other design. On a noisy host, in 36 kills each, its stall at the removal was at
most 0.23 s against 0.38 s, and its step took 301-329 ms against 275-283. It also finds a flipped bit
in a tensor that the update overwrites, which no comparison between groups can.

At 256 groups of 1, 88% of the gradients were verified. The one late crash among 19 was still
aborted and cost 0.94 s; I did not find out which group was unverified. One unverified group without an
acknowledgement is enough, so a job-wide decision would carry more steps than a decision per group.

| Other change, alone | Gain |
|---|---|
| A single rank skips its speculative step if the abort arrives during the apply | 0.10 and 0.18 s instead of 0.3 s in two traced kills; only the first 15 ms of the window |
| The repair checkpoint waits for the epoch's first commit | Time lost per kill and rejoin: 0.28 and 0.38 s to 0.15 and 0.07 s, on a disturbed machine |

The kill stall of the peer workload did not improve overall; see [baseline.md](baseline.md).

## A corrupt gradient that a recovery keeps

The promise check saved a wrong step in 11 of about 1,300 jobs: a group had corrupt weights, and it
and the service failed after the others had acknowledged. A service cannot trust its disk, so it
must keep such a step. No setting prevented this, because the second checksum ran beside the
all-reduce and only informed the service.

| Option | Result |
|---|---|
| A second commit round, in which groups sync "all checksums were equal" | Closes the gap for every group, but doubles a round whose p99 is 22 ms against a target of 30. Not built. |
| Trust a service log that looks current | Replaces a saved step when that log is one step old, which the simulator injects. Not built. |
| Drop a step that a restarted member's disk lacks | Helps only if the corrupt group returns in time, and weakens P7. Not built. |
| Verify before the all-reduce | Puts the whole checksum on the critical path. Not built. |
| Withhold one block until the checksum has ended | Chosen. The checksum still overlaps the rest of the all-reduce. |

Without the withholding, the process test saves 13.81 where 3.39 is expected, and the simulator,
which now crashes the service with a corrupt group that verifies, fails 1 of 2,000 seeds. The gap
remains for a group that skips the second checksum because it is expensive.

An independent model review found a way past the first version: a rank with an empty gradient, such
as a frozen pipeline stage, had no block to withhold. It now reports its computation only once verified.
