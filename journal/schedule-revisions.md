# Schedule revisions

**Problem.** A rejected gradient changed the epoch, because only epoch records held the schedule. One NaN
batch cost three epochs, and each aborted every heal.

**Options.** Only the last was built.

- Log the changed row in the service. Its log may be lost, so the groups need it anyway.
- Put the schedule into each commit record. Every directive would then grow with the job.
- Propose it like an epoch. That round only ensures that a recovery sees the record, and a commit already
  needs a synced acknowledgement from every member.
- Send it with the next attempt, and have members sync it before their acknowledgement.

**Flaws of the first drafts,** found by reasoning:

- Logged when made, a revision that no member received could later win over one that saved steps. It is now
  logged with its first commit.
- A new term could reuse an attempt's number with the old schedule, and mix two schedules in one all-reduce.
  A term now numbers attempts only after every member has reported; no step is saved before that anyway.
- If the write of a revision fails and that of the acknowledgement succeeds, a recovery would adopt the
  update with the old row. Acknowledgements therefore name their revision.

**A regression.** The epoch changes had also admitted ready learners. Without them, a step that lacked
finite gradients never got a healthy group, so a stalled step still changes the epoch for that.

**Evidence.** With a recovery that ignores revisions, `revision-survives-a-power-loss.txt` saves a step with
two values. The first and third flaws have no test of their own.
