# One group heals many, and three other costs of a heal

## A start with distinct initial states took 64 to 66 s

30 machines, 128 MiB of state, 27 Mbit/s: a copy takes 40 s. The guess was that the seed served every
learner. But learners already relayed chunks, and a trace of each request showed two other causes:

1. Learners preferred each other. The seed sent 6 to 14 new chunks in 4 s, of a possible 12.8 on average: it
   idled while they had work, and they then waited for it.
2. With the seed busy, three streams and three upload slots moved 300 of a possible 371 chunks in 4 s. A
   refused request holds a stream for a round trip.

Seconds from the first transfer to the admission, one run per figure, CUBIC unless stated. The local runs are
`heal_time.py single --sources 1 --learners 29 --min-replicas 30 --link-mbit 27 --queue-ms 60`, at a load of
30 to 170. Those with "about" failed P5, and are read from the trace.

| Seed first | Streams, slots | Returns to its last learner | One machine | 30 machines |
|---|---|---|---|---|
| No | 3, 3 | No | About 62 | 62.0, 58.1 |
| No | 5, 6 | No | About 63 | |
| Yes | 3, 3 | No | About 56 | |
| Yes | 5, 4 | No | 50.7 | 52.8 |
| Yes | 6, 4, fewer probes | No | | 53.6 |
| Yes | 5, 5 | No | | BBR 53.9 |
| Yes | 7, 6, fewer probes | No | | 50.8 |
| Yes | 7, 6 | Yes | | 50.6; BBR 54.0 |
| Yes (chosen) | 5, 4 | Yes | 50.3, 49.0 | 51.1, 51.0; BBR 52.1 |

Three groups heal 27 in 47.5 s locally. `mass-recovery.toml` went from 12.5 s (12.4-13.1) to 13.1 s
(12.8-13.4), in runs that did not alternate. Four local variants at once overloaded the machine and
were discarded. Choosing the source by its rarest chunk was worse in a fluid model, 58 s against 52 s.

About 5 s go to the first chunks' spread, and the links are then 88% busy. A chain would need 128 + 28 chunk
times, or 49 s, and more with more groups. Two fixed trees might reach 46 s, and were not built. Smaller chunks
would spread sooner, but their size is part of every stored checksum. The margin to P5 is only 3 to 5 s, and
step 1 is saved about 70 s after the start.

## Two of seven restarts copied the snapshot

The guess was a torn saved copy, but all eight ranks copied every byte. In both cases the repair's checkpoint
was at the head when the transfer opened. The planner took that for the end of a run and dropped every older
base. A saved step in memory belongs to the current run, so it is now kept. 17 of 17 local crashes then
copied nothing; the unit test fails without the change.

## A 13 s stall before an admission

It was no hold. The learner had been absent for 60 s, so all 28 members copied new stripes of two retained
checkpoints during one all-reduce, 22 s before it returned. A healing holder now has 300 s, for which a retained
checkpoint may lack that holder's copy. The longest such stalls fell from 8 and 13 s to 5 and 4 s. A holder
that stays away still causes the slow step.

## A crash at 256 x 8 cost 6 s more than the time spent

The epoch change took 0.7 to 1.0 s. The repeated step then waited only for the row of the crashed group, whose
heal fetched at least 120 MiB, or 10 s of a link that three members on its machine also needed. Those members
held the snapshot in memory. A learner now asks them first.

36 x 8 on 9 machines reproduces this only weakly, since a learner soon finds them among 35 sources. The excess
was 1.1 s before and 0.6 s after, for one crash each, without a check of the histories. A run with two streams
beside local members said nothing, since its crash fell on a step boundary. 256 x 8 was not repeated, and its
slower steps after the admissions remain unexplained. At 30 x 1 the excess is still 1.7 to 3.6 s: 0.2 to 0.7 s
for the epoch change, and probably the heal's share of the sources' links.
