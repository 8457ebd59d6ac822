# Hung disks blocked a run's first step and the operator's commands

**Found by.** The model tester `late-fix-check` found the blocked commands. The model fixer found the first symptom below in a test of the deadline.

**Symptoms.** A run's first step waits for a checkpoint of the previous run's last step.

1. With 3 groups, a minimum of 2 and one hung disk, that step was never saved, although the other disks sufficed.
2. If most writers hung, a drain or SIGTERM waited without a bound.
3. A rollback waited without a bound, and meanwhile the shrink that would have ended the stall was refused as a second operation.

**Causes.** An overdue writer was suspended, but the holders change only at a commit's hold, and that commit waited for the checkpoint. So the same write was repeated every 30 s.
The older test missed this, since its slow write ended after 70 s. A write was also overdue only once half of its writers had finished.

**Fix.** The timeout of a replaceable holder requests an epoch change if the next step is blocked. A write has a deadline of 60 s plus its stripe at 5 MB/s.
After it, one finished writer suffices for the comparison, and a rollback that waits for a required disk fails with that group's name and the remedy.
On real processes of one machine, with `write_checkpoint` of one of 3 groups blocked, step 6 was saved 34 s after the command's start. Before the fix, it was not saved in 130 s (one run each).

**Wrong guess.** The first version required a finished writer. In the recorded case, `_repair_stalled_job` had started the write on only the two hung disks,
so an epoch's holder outside the write counts too.

**Not built.**

- A byte counter in the heartbeats cannot tell a hung `fsync` from a long one.
- A deadline without a working disk would repeat every write of equally slow disks forever. If all disks hang, commands still wait.
- A run's last checkpoint keeps its old rule, since a timeout of a slow majority would cost it copies. The next run therefore still repeats an overdue one.

**Cost.** A replaceable disk that needs over 30 s and 8 times the others' time now loses its stripes one commit earlier, and the unsaved first step is aborted once.
A rollback beside a required disk that is slower than the deadline must be repeated.
The simulator compared 80 jobs with slow but working disks: 2 to 5 groups, and writes of 45 s or 100 s on one to all disks. All saved the step, 21 sooner and 8 later than before.
The worst had four of five disks at 100 s, and took 211 s instead of 101 s, since a suspended disk returns after 30 s and times out again.

**Tests.** `tests/scenarios/test_last_checkpoints.py`, from `test_drain_ends_for_any_number_of_hung_base_checkpoint_writes` on.
