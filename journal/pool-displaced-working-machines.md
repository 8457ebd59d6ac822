# The pool displaced working machines, and ignored a vacancy's domain

| Found by | How it showed | Cause | Fix |
|---|---|---|---|
| A model tester (K110) | A machine returned in a stall or between two stages, and ended its replacement's ranks. | Every stall returned positions to the newest disks. | That happens only before a recovery is complete, when the job waits for votes or stripes, or when too many groups lack their disk. |
| `simulate --pool`, seed 211 | A standby took over in a partition, and replaced two machines that still trained under the old term. | Its wait for reconnections had begun, and ended, before its takeover. | A position is not filled while its group is still a member in a new term that trains. Such a group's running machine also wins against a replacement. The second rule alone saved only one of the two machines. |
| A model tester (stall-4) | A group of one machine got a spare of another zone. | Only a remaining machine gave a group its domain. | The planner prefers the domain of the machine with the position's newest disk. |

**Tests.** `tests/pool/test_positions.py`, and seed 211 in `tests/simulator/test_pool_seeds.py`.

**The simulation's limit** (audit row A25). It allowed 700 s for any progress, so it never checked P5. It now also requires a step within every 60 s of a convergence. The suite has seeds 112 and 211. Seeds 109, 112 and 178 had been fixed earlier in the round.
