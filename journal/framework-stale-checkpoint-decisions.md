# Groups deleted, overwrote and forgot the best checkpoint

**Found by.** The model testers `frameworks` and `reports`.

**Symptom.** A paused `Trainer` group deleted a later best checkpoint. A restarted Accelerate group replaced the best model with its initial
weights. After a time limit, the resumed job named a deleted file as its best. A Lightning group with another `dirpath` made all groups forget their scores.
A rollback returned to a step whose best checkpoint was gone.

**Cause.** Removals had no record of their step, and writes before the loop none of their job. No update records the last epilogue of a run,
although it rotates files.

**Fix.** Each write and removal records its job, rollback, forced recovery, step and score, and a process at an earlier position changes nothing.
Before it ranks checkpoints, a group merges the recorded scores of its history into the saved ones. A removed best checkpoint is kept, hidden,
while a restore point lies in its lifetime.

Delaying a stop until an update has recorded it was rejected: the job must end on the step of the decision.

**Cost.** Up to one hidden checkpoint per restore point, and one more. The records have version 2.

**Test.** `tests/frameworks/test_output.py`, and the tests of best checkpoints in `tests/frameworks/test_*_scripts.py`.
