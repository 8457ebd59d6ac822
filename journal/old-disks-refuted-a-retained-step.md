# Two old disks refuted a step with a retained checkpoint

**Partly overturned.** The open case below now stalls without the proposing log: see [the later decision](restarted-disks-without-the-log.md).

Simulator seed 1138727 saved step 0 with two values. Five groups with different initial states saved it, and all crashed before
step 1. The service lost its log, two holders of a chunk returned to copies of their disks from before the step, and the
third was destroyed. The copy of step 0 failed, and a new initial state replaced it without an operator. Three lost disks exceed P7, so
that seed now ends its stall with a forced recovery. The scenarios show the same loss with a third holder that is only absent.

**Cause.** A group syncs a commit only with its next acknowledgement, so the recovery knew step 0 only as a claim, which two
restarted disks without the acknowledgement refute. Three reports listed step 0 as a retained checkpoint, which proves that it
was saved, but no rule read those lists. A later step was lost likewise if its checkpoint was retained before the next acknowledgement.

**Fix.** A disk that may be old refutes no claim on a value that a report of the recovery lists as a retained checkpoint of the same
history. The listed commit is not adopted as the job's, since it lacks the run and stage fields.

**Cost.** Such a job waits for the third holder, or for `recover --force`.

**Tests.** `two-old-disks-lack-a-retained-step-zero.txt` and `two-old-disks-lack-a-retained-step.txt` in `tests/scenarios/recovery`.

**Still open.** If no report of the recovery lists the step, the reports are those of a power loss during its writes, after which P5
promises progress without the absent group. That is the README's known issue of two old disks, which includes step 0:
`test_two_old_disks_beside_an_absent_holder_keep_step_zero` is an expected failure.
