# Where a crash's stall goes

I traced the arrival of every frame and each member's epoch changes in `benchmarks/crash_stall.py`. Each column is one crash shortly after half of the all-reduce, which is the worst time.
Times are seconds of the median member, with the last member's in parentheses. A limit is the phase's bytes at the link's rate.

| Phase | 8 groups, before | 8 groups, now | 20 groups in rows of 4, now | Limit |
|---|---|---|---|---|
| Detection, until the closing directive | 0.11 (0.14) | 0.08 (0.08) | 0.05 (0.08) | About 0.01 |
| Survey: handshakes and inventories, behind the data in the sockets | 0.19 (0.20), futile | 0.12 (0.21) | Ended by a report of a lost result | Three round trips |
| New epoch, and its inventories | 0.08 (0.12) | After the repair, with the apply: 0.07 | 0.06 (0.10) | Two syncs |
| Traffic of the repetition or the repair | 1.09 (1.12), a repetition | 0.68 (0.87), a repair | 1.61 (1.68), a repetition | 0.98; 0.65; 1.39 |
| Traffic that was left without the crash | 0.70 | 0.73 | 1.1 | |
| Stall | 0.79 | 0.18 | 0.8 | 0.28; 0; 0.3 |

Members wait for their links in all phases but the first and the third. No connection restarts, except those of a group that takes over a dead group's column.

## Changes

| Part | Change | Gain by itself |
|---|---|---|
| 0.2 s of data in the sockets was dropped. | [It is kept](late-frames.md). | The mean stall of 8 groups fell from 0.32 to 0.17 s in one pair of runs. |
| A result's first copy waited behind 0.14 s of unsent further copies, so a repair became possible only that much later. | Fragments are a third as large. | See below. |
| With two levels, a repair copied a slice from one source and its parts from another. Three repairs of 48 groups received 1.3 to 1.5 times the bytes that they lacked. | A span that is partly claimed waits until the disjoint ones do not suffice. | A test shows no duplicate. I did not time it alone. |
| With over 40 groups, only some members could repair. | Relays; see below. | The longest stall in that interval fell from 7.2 to 1.4 s. |

The fragments were compared on an otherwise idle machine, in three alternating runs of nine crashes of 8 groups:

| Fragments | Step, s | Mean stall, s | Longest, s |
|---|---|---|---|
| As large as the window | 1.93 to 1.97 | 0.25, 0.23, 0.22 | 0.63, 0.64, 0.63 |
| A third | 1.92 to 2.02 | 0.17, 0.21, 0.15 | 0.36, 0.43, 0.27 |

A bare all-reduce at 100 Mbit/s took 1,985 and 1,968 ms before and 1,981 and 1,964 ms after with 20 groups, and 2,061 and 2,042 ms with 64. Its CPU time rose by 17 to 29%, to about a tenth of a core.
Unpaced connections are not affected.

## A partial repair was worse than none

With 45 groups and T = 4.1 s, two of four crashes stalled for 7.1 and 7.2 s. They came during the columns' gather. Each member asked only its neighbors, so only the 9 and 6 members whose
neighbors covered the update could repair. The service adopted that update, and the other 35 and 37 members fetched it from those few links for 7 s. That grows with the job.

| Option | Verdict |
|---|---|
| Ask all survivors in a second round | 255 flows into each link need a scheduler of their own, and 2,048 groups exceed the connection limit. |
| Let the operation run on without the dead group | It avoids the handshakes. But the dead group's column cannot forward, so each row would later wait for one member's link. |
| **Relays** | Chosen. A member first completes its column's results and serves them to its row. If its column lacks one, it reports that, and all repeat. |

Members that fetch an adopted update now also serve its chunks, for the partial repairs that remain, as after a member's failed handshake. The adoption rule is unchanged: results of one attempt are
equal wherever they come from, and a wrong report of a lost result only repeats an unsaved step.

In eight further crashes of 45 and 48 groups, aimed at the same interval, all members took the same path and the longest stall was 1.4 s. Two were repaired and six were repeated.
**None of them needed a relay**, so only tests cover a relayed repair.

The one earlier stall of 5.2 s with 20 groups fits a partial repair, since one dropped handshake exceeded the inventory's timeout of 1 s. A silent handshake is now repeated after 0.3 s. I never reproduced that stall, so this is a guess.

## A retry preceded the death

At a load of 180, a crash at the very end of an all-reduce stalled 20 groups for 2.3 s. The peers reported their closed connections 0.1 s before the service learned of the death.
It retried the step after 0.05 s, four groups undid their update, and nothing was left to repair. The retry of a large update now waits a tenth of a step. A test covers the delay; I did not time it.

## What failed

- **Rows of 7 to 10 groups** instead of the square root, since a crash loses about 1/r with rows of r. With 20 groups in two rows, in the alternating runs above, the step rose from 2.07-2.20 to 2.16-2.26 s,
  and the mean stall from 0.33-0.41 to 0.40-0.48 s. A column is then one flow with a tenth of the window, and its results arrive up to 0.6 s late.
- **Four times the window for such a column flow.** The bare all-reduce took 2,063 ms instead of 2,042 ms.
- **Clamped windows for the repair's connections.** 2.5 MiB took 0.8 s, against 0.7 s for 2.2 MiB without.

## What stands in the way

- **Two levels.** A gradient cannot be kept until its row's sums have left its machine. A crash just before that loses the dead slice, the row's sums and the columns' results, which is 0.33 T with rows of 4, 0.18 T with 8 and 0.09 T with 16.
  One row usually lags by 0.2 s, so the interval lasts until about 0.65 T. The target of 0.15 T + 0.2 s therefore needs rows of about 12.
  On the otherwise idle machine, with the larger fragments, 20 groups had mean stalls of 0.41, 0.38 and 0.33 s and maxima of 0.86, 0.71 and 0.88 s. The later runs in the manual had a loaded machine.
- **Ranks that share a link.** With 256 groups of 8 ranks on 256 machines, a step took 25.7 s and that of a crash 31.0 s. The ranks of one group ended their all-reduces up to 10 s apart, since priorities hold only within a lane.
  Some had finished while another lacked its own results, so all repeated their gather. Common priorities for a machine's ranks are the next thing to build.
  The admission's step took 35.5 s there, after a hold of 0.8 s. One machine lost 3 to 3.9 of its 6 cores to its host from then on, and delayed the next step too. The admitted group had joined that machine's row, since it always joins the first.
- **A long backward pass.** The dead group's gradient is incomplete until the end, so every result that was sent is lost. The stall is half the time until the crash: 0.04, 0.22, 0.39, 0.59, 0.77 and 1.00 s.
- **Admissions.** The learner receives two updates through one link, the last one during the hold and the next in its first step. Each takes 1.01 s where a member's gather takes 0.89 s, so the limit is about 0.25 s with 8 groups.
  A fetch beside the operands took up to 1.4 s, and the links then idle. A deferral would move that loss to another step.
- **A lost machine at 2.5 GB.** In two runs, the crash's own step lost 0.21 s, the two steps after the admission 0.2 and 0.36 s, and nine others 0.1 s together. I changed nothing there.
  Such a job takes about 60 s on a warm machine, so the earlier timeout of 70 s on a fresh one had little margin. I did not establish what was slower there.
