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
