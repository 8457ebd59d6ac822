# Recovery and epoch changes

## Problem

A service with an empty or old disk must not fork, reuse an epoch number or lower the saved step.
The design's rules were a draft until the simulator failed to break them.

## Changes to the draft, made on paper

- **Two-phase epochs.** With "a group of the previous epoch syncs each new epoch before it is used",
  an epoch could be announced to one group only, and the next term could give its number to another
  set. Skipping numbers after a recovery fails when two recoveries see the same reports. A proposal
  that `min_replicas` groups sync first fixes it, for one round trip and one sync (4 ms from the
  removal to the new epoch with 4 groups on loopback).
- **Blank groups do not confirm** when members have several service addresses. Otherwise a group
  that lost its disk lets a partitioned old service reach a majority.
- **A restarted member's missing acknowledgement is weak evidence**, because its disk may be old.
  Such a step is kept if its update is complete, and dropped only otherwise.
- **Rejected:** starting a new job once a majority of blank groups has reported. It is friendlier,
  but restarts a job whose only holder is paused.
- **Off by default** ([applied-steps.md](applied-steps.md)): carrying a step into the next epoch whenever the survivors have applied it. It would
  remove the worst stall after a kill (a rollback must wait for the speculative computation), but
  would save a gradient whose sender's checksum was never compared.
- **Retained gradients are verified.** Flip a bit, compute, apply, and let an unrelated death abort
  the attempt before the checksums meet: the rollback repairs the weights and the corrupt gradient
  is reduced again, identically everywhere. Dropping gradients on every rollback costs a
  computation per such fault; comparing the aborted attempt's checksums costs nothing. With the
  comparison removed, 4 of the first 7,052 seeds save a wrong state.

## What the simulator then found

First run: 2 of 200 seeds failed; then 54 of 3,000; 16 of 6,000; 11 of 12,000; 5 of 40,000; 13 of
60,000; 3 of 200,000; and 0 of 200,000, with 6.1 million faults.

| Seed | Defect | Fix |
|---|---|---|
| 19 | A group that reported after the proof knew the commit of the carried step, and was refused as "ahead". | Log it and recover again. |
| 343 | A silent group that had acknowledged was never removed, although peers still needed its slices. | Any waiting group makes a silent one blocking. |
| 571 | After one rank's all-reduce failed, the others' went on. | Cancel all. |
| 1216 | With 30 ms steps the log was truncated under a learner, for ever. | Keep at least 256 steps for learners. |
| 1401 | An excluded group took another epoch's commit for its own, since the bytes were equal, and reported the wrong contributors. | Compare the epoch too. |
| 1464, 1948 | Power loss during step 0: blank groups could not refute its claim, so the job waited for data that was never written. | Drop the claim when a heal finds step 0 incomplete and fewer than three holders are absent. |
| 1681 | **A saved step was replaced.** A late report raised the attempt by one; the next recovery read that retry as proof that the step was not saved. | Adopt the reported attempt instead of starting a new one. |
| 1793 | A storage failure that was reported just before a service crash was never repeated. | It is the attempt's outcome and is resent. |
| 3212 | **A checkpoint was recorded with one copy.** Checkpoint ids restart in each term, and a write of the old term completed the new one. | The leader maps them to its own request ids. |
| 8992 | A held boundary never ended when one reserved learner failed and another was ready. | The hold ends once, whatever becomes of its learners. |
| 30159 | Of two services at the start of a job, the loser refused the groups for having another job id, and never learned that it was fenced. | A job id counts only from its first epoch on. |
| 59893 | A service logged the first epoch and died unheard; another started the job under a new id; the first came back and refused everybody. | A new job takes the id of a reported first proposal. |
| 90238 | **A saved step was replaced.** A group lost its disk and was admitted to the epoch that carried the step; power failed before it acknowledged. It no longer counted as blank, so its missing acknowledgement refuted the step. | A disk records its first epoch and refutes nothing before it. |

Duplicated messages were first planned as a simulator fault. A late duplicate of a held directive
would hold a group for ever, and each message type had its own such case, so frames got sequence
numbers instead and the state machines never see a duplicate.

## Two changes to the simulator's own checks

- Seed 60328 failed P1 although nothing was wrong: a stale attempt with other groups reached the
  same update bytes and overwrote the recorded contributors. The check now keeps every candidate and
  requires one that the whole epoch acknowledged, and that all members are told the same one (seeds
  22436 and 178829 have two such candidates).

  An independent model review: the old check was wrong, and the new one is as strict on P1 and on
  repeated or skipped batches. It is weaker on attribution: for a carried step, a stale candidate
  that differs only in departed groups also passes. In seeds 22436 and 178829 members were told the
  right one, so no defect is hidden there. Take the candidate from the attempt that was carried.

- Five of about 30,000 seeds stalled before step 0 once a group that holds parts of two initial
  states could no longer become step 0. No whole initial state is left there, and guessing would be
  a silent wrong answer, so it is a documented limit. The simulator now applies the remedy that the
  stall reason names, after the full 60 s and for that reason alone, and requires that it works.

  An independent model review: not accepted. The test was right, and the exemption hides a P5 stall.
  In seed 170120, groups 1 and 2 hold the whole initial states of groups 0 and 1, yet report
  `is_mixed`, so "no whole initial state is left" is false there. The runner trusts a substring that
  two stall reasons share. It must verify that claim itself; fix the stall or restate the limit.

After that review, the limit and the stall reason were restated to include whole copies of an
abandoned initial state. The stall itself, 1 seed in 200,000, is not fixed.

## The stall before step 0

I first planned to tag copies with their origin, so that a whole copy of an abandoned state stays
eligible. That fixes seed 170120 and leaves the other seeds, in which the ranks really differ. A
two-phase install does not help either: a rank can restart after it.

The cause is that a rank overwrites the only copy of its own initial state for a state that is not
saved yet. It now keeps a copy until it learns that step 0 is saved, and returns to it when the
service finds no whole state. That costs one shard of memory at start-up, only on groups whose
initial state differs from the chosen one. All eight stalling seeds then passed unchanged, and the
exemption is deleted.

The contributor check now takes a carried step's batches from the epoch that reduced it, so there is
one candidate. Seeds 60328, 22436 and 178829 passed.

## Regression seeds

Fifteen failing seeds were kept as tests. One new fault kind changed every random draw, after which
they were fifteen arbitrary seeds with misleading names. Each defect is now a reverted fix that a
seed search or a scripted message sequence must catch. Five had no such test before.

## A failed heal is no evidence

With the new random draws, seed 652 **replaced a saved step 0**. The fix for seed 1464 had dropped
the claim on step 0 whenever a heal reported missing data and fewer than three holders were absent.
Here the report came from a learner that had been cut off while the holders were down, and arrived
just after they returned. Checking that the transfer is current would have hidden the seed, but a
partition between the learner and the holders gives the same report. The claim is now dropped only
by the groups' own reports: when three of them lack the acknowledgement, which two lost disks cannot
explain. Absent groups no longer count as lost.

Since that defect needed faults in the first second, a scratch run of 50,000 seeds began them within
0.35 s and made them three times as dense. One seed failed: a service recovered one step behind the
step that a learner was replaying, and counted the learner as a holder of the older step. Its pin
then failed; an admission in its place would have reduced a gradient of the wrong state, until the
checksums differed. A learner whose target is beyond the recovered step now stops and reports again.

A later run of 200,000 seeds failed twice (18790, 181063). A drain recorded the head as a group's
position after its session had ended, and the group's next incarnation inherited it until its own
report arrived. A report now clears the position.
