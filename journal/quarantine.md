# Bad batches

**Problem.** One batch in 50 with a NaN gradient stalled the job, and one that killed its process
crashed it without end.

**Evidence.** Failed attempts are in the schedule, which every epoch record already carries, so they
survive any recovery. A batch gets at most one per step. Otherwise a state that makes every gradient
non-finite would quarantine the data set.

**Speculation.** A process can die in the computation of step s + 1 before it acknowledges step s. With
several groups the others adopt step s, so the failure belongs to the next row. With one group the previous
batch is blamed. The first version retried a suspect in the row after the current one, and a job of one
group then never saved another step. Suspects now go into the first row or at least two rows later, and
never next to each other on one group. A single group gets a new batch after each: when returned ones
followed, the simulator quarantined the good batch before two fatal ones.

**Late groups** count only once one has exceeded the progress timeout on the batch. If they never counted,
a job with enough groups passed a hanging batch around without end. A batch that takes 10 s must not be quarantined by three
exclusions of 3 s, before the first group has shown that it ends.

**A large share.** Counting only quarantined batches did not stall a job in which half of them failed,
since most still waited for their retries. Suspects count too.

**Outliers.** One value per group would add frames to every step. Three moments of the largest magnitude
give all members the same verdict, and the outlier recognizes itself. A group that retries a rejected batch
omits only its square: when it sent zeros, the next outlier in a job of two groups had no reference and
was saved. If the step needs a replacement, another group retries the batch in that same step. Otherwise
one tiny gradient made every replacement an outlier, and two groups never saved that step.

**Warm-ups** use a consumed batch. With batch 0, a bad first batch crashed every restarted group.

**Hanging batches.** Once too few groups remained or waited, every attempt took 30 or 40 s, and a restarted
process got the batch as its first computation, which is never late. A group that is late on a batch with
a confirmed hang is now hung at once, and the batch is retried two rows later. Run time of 60 steps of 50 ms,
one run each on a loaded host, for both changes together:

| Groups | Hanging batches | Before | After |
|---|---|---|---|
| 3 | 31 | 73 s | 45 s |
| 3 | 31, 32 (one step) | 176 s | 66 s |
| 3 | 32, 33 (two steps) | 164 s | 55 s |
| 5 | 31, 32 | 92 s | 46 s |
| 1 | 31, 32 | stopped after 280 s | 121 s |

The simulator then found three more stalls. The next new batch was too close to three adjacent bad ones, so
a restarted process now skips 8 per hang. A crash followed by a hanging first computation took 30 minutes,
so earlier first computations now bound it. And a hung group that lost a connection was never restarted.

**Periodic bad batches.** Each retry of a step issued four new indexes, so with every odd batch bad, every
replacement was odd. The planner now rotates its assignment with each further failure.

**Not done.** If the service and all members restart together, nobody knows a first computation's duration.
Should most groups then start on hanging batches, the limit is still 30 minutes.
