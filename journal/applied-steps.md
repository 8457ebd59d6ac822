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
| Abort | The default. Every saved gradient comes from a group whose checksum was compared. |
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
