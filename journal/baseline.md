# The baseline

The baseline is commit 183b4bb. It ran alternately with 59abaed (steps and faults) and 8b8616b
(control plane), three times each, on an idle 32-core AMD EPYC virtual machine. Later commits were
not timed. torchft, the all-reduce and `carry` ran against 9721137. Median (range).

| `peer_workload.py` | Baseline | Final |
|---|---|---|
| Step, ms | 265 (264-278) | 256 (256-257) |
| Over the bare loop | 7.3% (4.9-10.0) | 3.6% (3.0-3.9) |
| Kill stall, s (15; 30 kills) | 0.041 (0.027-0.33) | 0.055 (0.029-0.33) |
| Freeze stall, s | 1.00 (0.87-1.13) | 0.89 (0.88-1.12) |
| Source-kill stall, s | 0.020 (0.016-0.026) | 0.040 (0.038-0.062) |
| Goodput (30 s; 60 s windows) | 0.667 (0.660-0.673) | 0.698 (0.690-0.701) |
| 1 GiB, transport alone, GB/s | 5.3 (4.7-5.3) | 4.9 (4.6-5.0) |
| 1 GiB in a job, GB/s | 0.92 (0.72-1.05) | 0.52 (0.52-1.31) |
| Its heal, s | 2.3 (1.9-2.6) | 3.1 (1.3-4.4) |
| Its stall, s | 0.36 (0.33-0.86) | 0.38 (0.24-0.49) |
| Peak extra memory, shards | 1.9 (1.8-2.1) | 1.8 (1.7-1.9) |

| `control_plane.py`, ms | Baseline | Final |
|---|---|---|
| 1,000 x 1, p50 | 42 (32-44) | 28 (27-34) |
| 256 x 8, p99 | 46 (33-53) | 32 (31-45) |
| 2,048 x 8, p99 | 349; two runs exceeded a 30 s limit | 317 (314-339) |

Kill stalls grew by 15 to 20 ms, and the unthrottled heal in a job was slower in two of three runs.
Neither was investigated. For lack of time the baseline skipped the join, joiner-kill, long-compute
and storm cases. The final long-compute case ran beside the memory case, and storms ran in pairs.

## Where a step goes

Apply 24 ms, compute 200, gradient copy 4, all-reduce and skew 35. A commit follows 58 ms after the
apply starts. A kill in that window, 22% of a step, stalls 0.31 s, because the rollback waits for
the speculative computation; other kills stall 0.02 to 0.07 s.

| Change alone | Step |
|---|---|
| Write the update after `apply_update`, not beside it | 269.7, 262.1, 263.5 to 268.3, 259.1, 262.6 ms |
| No disk writes | 0 to 3 ms faster |
| 2 hashing threads instead of 8 | 3 to 10 ms slower |

## Version 0.2.0

The baseline ran alternately with f9a4932, three times each; its host was the busier one in two runs.
00d6331, which delays the repair checkpoint, ran three times on another host.

| `peer_workload.py` | Baseline | f9a4932 | 00d6331 |
|---|---|---|---|
| Step, ms | 267 (264-277) | 258 (255-261) | 263 (262-267) |
| Over the bare loop | 8.1% (5.3-9.0) | 4.5% (3.0-5.4) | 4.4% (4.2-5.1) |
| Kill stall, s: median; max; over 0.1 s | 0.046; 0.31; 7 of 30 | 0.074; 0.35; 10 of 30 | 0.076; 0.32; 9 of 30 |
| 1 GiB, transport alone, GB/s | 4.8 (4.3-5.5) | 5.9 (5.1-6.6) | |
| 1 GiB in a job, GB/s | 0.86 (0.42-3.2) | 2.4 (1.5-3.1) | |
| Its stall, s | 0.38 (0.30-0.81) | 0.14 (0.09-0.22) | |

The median kill stall is 30 ms worse than the baseline's. It is the longest of about six steps, and
mostly lies in the rejoin, not in the removal; I did not find the cause. Traces show commits that
wait 20 to 50 ms for one member's sync on the shared disk. Goodput fell from 0.70 to 0.68 beside a
step that was 7 ms longer on that host; the two versions' steps were equal when they alternated.
[kill-stall.md](kill-stall.md) has the cause and the fix.

Table C ran at 256 groups of 1 only, since a run at 256 x 8 did not fit the remaining machine time.

## The final commit

3e9c032 ran alternately with the baseline on an idle host, three times each, with 6 kills per run.

| `peer_workload.py` | Baseline | 3e9c032 |
|---|---|---|
| Step, ms | 270 (265-273) | 258 (257-260) |
| Over the bare loop | 5.6% (4.9-6.0) | 3.4% (2.4-5.5) |
| Kill stall, s: median; max; over 0.1 s | 0.046; 0.33; 3 of 18 | 0.017; 0.29; 3 of 18 |
| Goodput | 0.671 (0.669-0.674) | 0.699 (0.687-0.700) |
| Join stall, s | | 0.025 (0.014-0.057) |
| Start-up with 4,000 tensors, ms | | 122 (114-134); it was 218 |

docs/performance.md pools these runs with the three of 280f9c8 on a busy host.
