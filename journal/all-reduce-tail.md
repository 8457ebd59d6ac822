# The tail of the all-reduce

## Where the time went in 0.6.0

`benchmarks/step_tail.py` ran 32 groups of one real member, each behind its own link of 40 Mbit/s, on 8 cores of one shared machine. All members carried a gradient of 12 MiB,
with a token and default settings, and checked every mean. The computation is a sleep of 0.3 s, of which the backward pass is 0.2 s.

**The limit** is the forward pass, the first of 24 layers, and a ring all-reduce at the median link's TCP payload rate. Times are seconds from the first member's start of its computation, and medians over the 5 and 4 steps of one run each.

| | Equal links | Groups 5 and 20 at half the rate |
|---|---|---|
| **Step: typical; slowest** | 5.52; 5.64 | 10.78; 10.84 |
| **Limit** | 5.02 | 5.02 |
| Mean step over the limit | 1.09 | 2.15 |
| **Phases: half; 90%; last** | | |
| The computation has started | 0.07; 0.27; 0.31 | 0.41; 3.26; 3.28 |
| The gradient is computed | 0.39; 0.58; 0.61 | 0.71; 3.56; 3.58 |
| The all-reduce has ended | 5.49; 5.68; 5.71 | 11.21; 14.02; 14.04 |
| The update is applied | 5.50; 5.69; 5.71 | 11.22; 14.03; 14.05 |
| The member has seen the commit, after its next computation | 5.81; 6.00; 6.03 | 14.14; 14.34; 14.36 |
| **A member's mean seconds until 90% have the update** | 5.68 | 14.02 |
| Still in the previous step | 0.11 | 1.38 |
| Computing | 0.31 | 0.30 |
| In the all-reduce | 5.09 | 10.48 |
| Applying the update | 0.00 | 0.01 |
| In the next step | 0.16 | 1.85 |
| The median link sends, by its byte counter | 5.13 | 7.22, with the next step's operands |
| Idle cores, of 8 | 1.4 | 2.3 |

The disk is off the critical path, since the next step's operands leave before the commit.

**With equal links, the links are busy,** and different groups are last in each step. Other runs had 1.13 (24 groups), 1.06 (24 groups with BBR) and 1.09 (80 Mbit/s). The 1.35 of the
separate machines does not reappear.

**With two slow links, the members wait.** The last ones are the rows of the slow groups, whose members send at the pace of their slowest peer, since no frame leaves before the frames of an
earlier class. That is the worst gap.

## The change

A slow member owns no slice (`collective/slow_links.py`; the rules are in docs/collective.md). It stays in its row, so every sum keeps its order and its bits.

**That alone cannot help.** With all operands before all results, the slow link sends for two units of time and then receives for two. So an operation with slow groups keeps the order of frames
only per peer, and has smaller blocks. I derived this, and did not measure these two parts by themselves. The slow member's receive windows are also 2.5 times larger, since its acknowledgements queue behind its inputs.
That took the step from 1.30 to 1.16 (24 groups, one run each).

| Agreement | Outcome |
|---|---|
| The service puts the slow members in the epoch | Not built. Each rank has its own link, so the acknowledgement would need a figure per rank, and each change would cost an epoch, which aborts heals. |
| Each member tells its neighbors at the start of an operation | Not built. Every column's bounds depend on all rows. |
| The reports are a hidden block of the all-reduce | Chosen. Members that complete a step have the same bytes. An admitted group has none, so its first step has equal slices. A disagreement changes the layout hash, and the retry drops the selection. |

| Measure of a link | Outcome |
|---|---|
| Busy time per byte of a whole operation | The slow member's row looked slow, since the other rows' links were partly idle. The selection was dropped after three steps. |
| The same for the inputs only | The row's owners measured 2.4 s for a true 1.7 s, since their inputs share the link with results. A recovered member measured 5.3 s: the kernel had taken its inputs before its peers started, and only pings were left. |
| Plus the other connections' bytes, and only flows with half their inputs left | Chosen. Owners measure 1.7 to 1.9 s. A link at 0.7 of the rate stayed selected, and had its slice back in the eighth step after its recovery. |

A link at a quarter of the rate was at first no longer named as a straggler. A slow member now reports twice its busy time, and was named after 17 steps among 8 and among 24 groups.

## Results

These are mean steps over the limit, alternating with 0.6.0, with real members on 8 cores of one shared machine. No mean was wrong. The first three steps of a job have equal slices, and are not counted.

| Job | 0.6.0 | Now |
|---|---|---|
| 32 groups, 12 MiB, 60 Mbit/s, two links at half the rate | 2.13, 2.13, 2.10 | 1.18, 1.18, 1.16; the final code 1.19 |
| The same with equal links, reports in every step | 1.06, 1.07, 1.13, 1.05, 1.09, 1.07 | 1.07, 1.10, 1.19, 1.10, 1.11, 1.07 |
| The same with reports in every fourth step, the final code | 1.07 | 1.09, 1.13 |
| Not tuned on: 48 groups, 9 MiB, 36 Mbit/s, BBR, links at 0.5, 0.55 and 0.6 | 2.12 | 1.18 |
| Not tuned on: 24 groups, 36 MiB, 150 Mbit/s, 3 s of computation, two half links in one row | 2.30 | 1.31; 1.21 without the first step after the change |
| 24 groups, one link at 0.7; at 0.25. The first column is the first steps of these runs. | 1.6; 4.0 | 1.25; 2.16 |
| Loopback, 8 groups, ms: 1 KiB; 8 MiB, with reports in every eighth step | 0.82 to 1.15; 19.1 to 19.8 | 0.90 to 1.18; 19.9 to 20.3 |

No member gave up its slice on equal links, also not beside a group that computed 2 s longer.

| First run of the first row: half; 90%; last | 0.6.0 | Now |
|---|---|---|
| Step: typical; slowest. The limit is 3.38. | 7.18; 7.29 | 3.98; 4.09 |
| The gradient is computed | 0.54; 2.63; 2.64 | 0.36; 0.52; 0.55 |
| The all-reduce has ended | 7.38; 9.46; 9.47 | 3.93; 4.13; 4.15 |
| Mean seconds until 90%: previous step; computing; all-reduce; next step | 0.82; 0.30; 6.82; 1.49 | 0.07; 0.31; 3.58; 0.14 |
| The median link sends | 4.76 | 3.46 |
| Idle cores | 3.5 | 1.6 |

## Costs, and what stands in the way

- **Equal links are about 3% slower than in 0.6.0,** and miss 1.1 in some runs. Alternating within one process, reports in every operation cost 2% (3,623 against 3,557 ms). Rarer reports did not visibly
  close the gap in two runs, so the cause is not established. The runs also include the other changes of 0.7.0.
- With a slow group, the links are busy again: the five owners of a row of six send 2.12 gradients for a ring's 1.94, which is 1.09 of the 1.18. With rows of 16 it would be 1.03. No job had more than 48 groups.
- A crash beside a slow link repeats more. With 20 groups, stalls were 0.13 to 1.0 s on a step of 2.34 s, against 0.31 and 0.45 s on 3.88 s. An admission costs one step of equal slices, which was 1.4 to 1.6 s more, against 0.1 s.
- A link at 0.7 of the rate gives 1.25, and a recovered one as much until it has its slice back, although the bytes allow 1.1. Its row ends 1.2 s after the others. I did not find out why.

## On a separate machine

Both versions alternated three times on a fresh machine, with 9 cores for each job and the links of the first table. The code was 20943962. Its host withheld 3 to 8 of the 32 cores in all runs but the first of 0.6.0. No mean was wrong.

| Mean step over the limit | 0.6.0 | Now |
|---|---|---|
| Equal links | 1.08, 1.17, 1.07 | 1.11, 1.16, 1.12 |
| Two links at half the rate | 2.17, 2.18, 2.17 | 1.18, 1.27, 1.17 |
