# Late groups

**Problem.** A hang cost 30 s, and each epoch change restarted that timer. Members now report how long
they have been in the program's code, so nothing in the service can reset it.

**False exclusions.** `benchmarks/uneven_compute.py`, 8 groups, 10 minutes each on a loaded host:

| Computation | Steps | Exclusions |
|---|---|---|
| Lognormal, median 0.3 s, sigma 1 | 389 | 0 |
| Pareto from 0.1 s, alpha 1.5, at most 20 s | 589 | 1 |
| One group always 4 s, the others 0.2 s | 147 | 1, in step 1, before the first fix below |

**Mistakes.** In step 1 no steady computation is known, and a first computation of over 2.8 s counted as
late. And a rank behind a partition kept the "busy" of its last heartbeat, so after a 36 s partition all
groups were removed as hung. Both now count for nothing.

**Testing a partition.** A queue of length 0 on the sender is no partition: Linux ended the connections
after 6 s. The test drops packets on input instead.

**A slow step on all groups.** After one evaluation of 23 s everywhere, a hang stalled a job with 1.4 s steps for 46 s, since
the slowest of the last 64 steps set the limit. The limit now comes from the groups that have ended this step, the median
step, and those recent steps whose slowest contributor took over twice its fastest. An evaluation on one group alone still raises it,
because the next one looks exactly like a hang. `extend_deadline` avoids that.
