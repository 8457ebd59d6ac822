# Crashes of the two-level all-reduce

## Problem

With 20 groups in five rows of four, 12 MiB and 100 Mbit/s, T is 2.0 s. The mean stall was 0.5 to 0.6 s against a target of 0.3 s, the longest was 1.0 to 1.3 s against 0.5 s,
and one was 5.2 s. I traced each lane's frames by kind, at loads of 40 to 130.

## Most of it is the schedule

In gradients per member, an all-reduce sends 0.75 within the row, 0.2 and 0.2 within the column, and 0.75 within the row again. After a crash, the dead group's row
sends the dead slice (0.17), all its sums (0.27), its results (0.27) and its gather (0.67). That is 1.38 of 1.9, or 1.45 s, and the traces show 1.4 to 1.65 s. So a crash at T/2 loses
0.22 T, and with rows of r groups about T/r. The target of 0.15 T needs rows of 7, which means about 50 groups. That is an estimate; I ran no more than 20.

In theory a repair is possible from 0.53 T on. In the traces the last column results arrive at 0.7 to 0.78 T, since one lane runs 0.2 s ahead of the other, and fast
members gather while slow ones still send sums. A crash in between loses the most. A barrier would close that interval, but would idle the links in every step.
One level up to 32 groups would avoid short rows, but an earlier measurement had it 7% slower with CUBIC (all-reduce-pacing.md). I built neither.

## Two avoidable parts

| Cause | Change | Gain by itself |
|---|---|---|
| A survivor that lacks one of its own results fails at once, but the service waited until all others had asked 18 sources for their inventories. | That survivor says so, and the service starts the next epoch. A wrong report would only repeat an unsaved step, and the simulator sends some. | The futile repairs took 0.16 to 0.24 s, in exactly the crashes that lose the most. |
| A repair waited for its slowest request. One member of 19 took 0.94 s instead of 0.52 s, and another 1.23 s instead of 0.64 s. A stopped flow cost 2 s in each of up to three rounds. | Idle sources repeat the open requests once nothing has arrived for twice the time that they should take. The requesting side also has the short retransmission timeout. | A test with a stopped source ends at once instead of at its timeout. The tails were 0.4 to 0.6 s in three of four traced repairs. |

With both, three runs of 8 crashes had means of 0.50, 0.56 and 0.53 s, and maxima of 0.91, 1.16 and 0.78 s. Two shorter runs before them had means of 0.50 and 0.58 s, so the
gain in the mean is within the noise.

## The stall of 5.2 s

It did not recur in 18 traced crashes of the unchanged code, half of them between 0.66 and 0.76 T, where it had occurred. The longest was 1.2 s.
**Its cause is therefore not established.** Two guesses failed:

- The fetch timeout of 5 s would be followed by a whole repetition, which makes 6.9 s where 5.7 s were left.
- A member whose repair fails fetches the update in the next epoch. I forced that three times, and it took 1.1 to 1.3 s.

Two silent requests and one inventory timeout add up to 5 s, and that is the tail which is now removed.
It did not occur in the 24 crashes after the change either.
