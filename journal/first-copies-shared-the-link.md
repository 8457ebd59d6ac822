# First copies shared the link with further copies

**Found by.** A model, while it measured crashes of 10 groups with 14 MB on links of 50 Mbit/s (limit-9).

**Cause.** The order of frames held only among queued frames. With fewer results than peers in a lane, all first copies left the queue at once, and the further copies took the other flows.
A first copy then had 1/18 of the link. Traces of fault-free steps gave the phase from which a crash can be repaired, where 0.56 is the limit: 0.68 with 24 tensors, 0.96 with three and 0.98 with one.

## Options

These are traces of `benchmarks/crash_stall.py --groups 10 --mib 13.4 --link-mbit 50 --layers N`. Three or four jobs ran at once on 3 cores of a machine with a load average of 150 to 200, one run per figure.

| Option | Tensors | Repairable from, median | Step, s | Unchanged code, s |
|---|---|---|---|---|
| Hold further copies while a lane sends an earlier frame | 24; 3; 1 | 0.59; 0.66; 0.64 | 4.60; 5.08; 5.19 | 4.76; 4.69; 4.87 |
| The same across all lanes | 24; 3 | 0.59; 0.59 | 4.62; 5.01 | 4.76; 4.55, in earlier runs |
| Per lane, and also while it receives an operand | 3; 1 | 0.68; 0.65 | 4.60; 5.20 | 4.69; 4.87 |
| **That, with four times the window for first copies** | 1 | 0.62 | 4.57 | 4.64 |
| With nine times the window | 1 | 0.62 | 4.84 | 4.64 |
| With at least eight blocks instead of the window | 1 | 0.61 | 4.58 | 4.64 |

The hold alone, which was the first guess, cost up to 8% of every step. A late member's first copy kept its equal share of a saturated receiver, while that member's other flows were idle.

More blocks would also bound the partly received frames that a repair discards. They were rejected, since all members must choose the same blocks, and fast links pay for them:
8 groups on 3 cores reduced one tensor of 16 MiB in 65, 74 and 78 ms instead of 44, 47 and 48 ms.

The hold is off with two levels. One pair of runs with 20 groups lost 3.6 and 2.0 s in two crashes either way, and its step took 3.96 s with the hold against 3.81 s.

## Crashes

Both versions ran at the same time on 3 cores, with `--no-rejoin`, at a load average of 180 to 370. Semicolons separate runs. Every saved update was right.
A stall is counted from the run's own step time, which is the median of only four steps.

| Shape | Version | Step, s | Stalls, s | Mean, s | Sums of the delays of a crash's steps, s |
|---|---|---|---|---|---|
| 24 tensors, phases 0.6 to 0.8 | 0.6.0 | 4.36; 4.47; 4.51 | 1.56, 0.57, 0.44; 0.57, 0.55, -0.04; 0.50, 0.29, 0.08 | 0.50 | 1.58, 0.62, 0.44; 0.79, 0.55, 0.00; 0.79, 0.29, 0.08 |
| 24 tensors, phases 0.6 to 0.8 | Fixed | 4.32; 4.61; 4.15 | 0.92, 0.63, 0.39; 0.64, 0.77, 0.33; 0.93, 0.93, 0.54 | 0.68 | 1.10, 0.63, 0.39; 0.64, 0.78, 0.33; 1.66, 1.43, 1.10 |
| One tensor, phases 0.6 to 0.8 | 0.6.0 | 4.55; 4.61; 4.61 | 0.95, 1.49, 1.52; 1.21, 1.47, 1.65; 1.00, 1.35, 1.50 | 1.35 | 0.98, 1.49, 1.52; 1.30, 1.81, 1.65; 1.06, 1.35, 1.50 |
| One tensor, phases 0.6 to 0.8 | Fixed | 4.64; 4.62; 4.58 | 0.91, 0.92, 1.22; 1.15, 1.38, 1.16; 0.61, 0.93, 1.03 | 1.03 | 0.91, 1.16, 1.22; 1.31, 1.65, 1.40; 0.83, 1.16, 1.03 |
| 24 tensors, all phases | 0.6.0 | 4.41 | 0.84, 0.49, 0.93, 0.01 | 0.57 | 0.84, 0.49, 0.93, 0.01 |
| 24 tensors, all phases | Fixed | 4.22 | 0.81, 0.72, 0.43, 0.27 | 0.56 | 1.41, 0.98, 0.64, 0.38 |

**The targets, a mean of 0.42 s and a maximum of 0.85 s, are not shown to be met.** The failed repair with its stall of 1.56 s is gone, but with 24 tensors the mean and the sums are worse, and the cause of that is not established.
The fixed version also has the other changes of 0.7.0. With one tensor, a repair discards the partly received frames, which are most of the gather. That stays open, in `tests/collective/test_known_large_frames.py`.

One earlier round of four simultaneous jobs was worse: 0.66 to 2.93 s against 0.48 to 1.57 s with 24 tensors, and 1.26 to 3.77 s against 1.42 to 2.67 s with one. The one log that I read showed a takeover of the service from overload.
With a backward pass of 3 s and one group 1 s late, one pair of fault-free runs took 4.67 s against 5.51 s.

## The change

**Fix.** See `SendQueue.awaits_first_copies`. The frame header has one more byte, the window factor.

**Tests.** `tests/collective/test_first_copies.py`.

## On a separate machine

Both versions alternated three times on 5 cores of a fresh machine, with 24 tensors and phases of 0.6 to 0.8. The code was 20943962. Every update was right, and the step took 4.29 to 4.37 s in both.

| Version | Stalls, s | Mean; longest | Mean sum of the delays |
|---|---|---|---|
| 0.6.0 | 0.94, 0.21, 0.31; 1.13, 0.24, 0.14; 1.00, 0.31, 0.21 | 0.50; 1.13 | 0.50 |
| Fixed | 0.44, 0.26, 0.12; 0.58, 0.70, 0.42; 0.35, 0.16, 0.22 | 0.36; 0.70 | 0.48 |

These runs meet both targets, so the change stays. It shortens the longest stall, but the total delay is unchanged.
