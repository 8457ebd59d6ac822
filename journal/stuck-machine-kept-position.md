# A machine that could not train kept its position

**Found by** a model tester with real launchers (stall-2). Each job stalled, or stayed below its size, beside an idle spare.

| How it showed | Cause | Fix |
|---|---|---|
| A program hung at its first start, an `fsync` hung, or a machine reached no other. | Only unanswered probes took a position away. | Each position has a [deadline](pool-position-deadline.md). |
| A machine that could not sync the loss of its position blocked its successor. | A vacancy waited for that record without a timeout. | It waits for 40 s. |
| One machine of a group hung seven times without a cordon. | Its launcher cannot know which rank hung. | The pool counts the rank that the service names, once per start. |
| A program kept crashing on one machine of a job at its minimum. | Crashes counted only while the job trained. | They count in a stall too, if a spare exists and the other groups wait without crashes. |
| A shrink left the machine of an incomplete group `waiting`. | Only the group's exit released a position. | The pool revokes it once the new size has saved a step. |

**Tests.** `tests/pool/test_deadlines.py` and `tests/pool/test_positions.py`. Half of the seeds of `simulate --pool` that have a spare end with an isolated machine or a hung start.
