# The pool's planner was quadratic

**Found by** a model tester (limit-7, `limits/pool-growth-blocks-service`). A `resize` onto 4,093 spares stopped all steps for 20 to 25 s.

**Cause.** For each team, `_fill_team` sorted and scanned all spares, and listed the machines of all other incomplete teams. It ran on the service's event loop.

**Fix.** `pool/candidates.py` indexes the spares by domain and recorded position, and the donors by team size and domain. Donors are listed lazily.
A limit on the teams per review was rejected, since the planner must see whether a whole plan reaches `min_replicas`.

The old and the new planner gave equal plans, in equal order, for 30,000 random pools, of which 22,423 had a plan.

| Plan | 0.6.0, by the tester | Now, one run, CPU time |
|---|---|---|
| 256 groups of 8 machines from spares | 1.6 s | 0.03 s |
| 512 groups | 6.6 s | 0.07 s |
| 2,048 groups | over 100 s, extrapolated | 0.5 s |
| Longest step of the reproduction | 20.5 s; 24.5 s | 0.5 s |

**Test.** `test_work_per_machine_does_not_grow_with_the_pool` counts the reads of the candidates.
