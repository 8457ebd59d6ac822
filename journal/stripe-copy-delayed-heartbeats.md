# The copy of a retained checkpoint's stripe delayed heartbeats

On a cluster with links of 11 Mbit/s, a model tester saw a healthy group removed just after one of its ranks had copied a stripe. The guess was that such a copy lacks a heal's
pacing. It had the same pacing, but that is unbounded until a rate has been measured for 0.75 s. A learner survives four heartbeat timeouts, and a member only one.

`stripe_copy.py` copies 7 MB over such a link with a deep queue. Each row has three runs with CUBIC and three with BBR.

| Window | Longest queue, s | Copy, s; the ideal is 5.4 |
|---|---|---|
| A heal's | 0.79 to 1.07 | 5.4 to 5.7 |
| 128 KiB at first, then 0.15 s | 0.37 to 0.63 | 5.4 to 5.5 |
| and no connection gets more than a quarter of it (chosen) | 0.30 to 0.41 | 5.4 to 5.5 |

At 2 Gbit/s, 384 MiB took 2.05 s before, and 1.97 and 2.14 s after. The removal itself was not reproduced, so this is its likely cause only.
With segments of 60 KB, the minimum of three segments per stream still queues about 0.4 s at 11 Mbit/s.

Test: `test_background_window_is_clamped_before_a_rate_is_known`.
