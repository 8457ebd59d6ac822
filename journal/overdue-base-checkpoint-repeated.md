# One slow disk held a stage's first step for over twice its checkpoint time

**Found by** the model tester `release-check`, with real processes.

**Symptom.** In a job at its minimum, one group's checkpoint syncs took 40 s. The second Replica saved its first step after 100 s.

**Cause.** That step waits for a complete checkpoint. Each write was overdue after 30 s and was started again, although the slow group had to stay a holder.

**Fix.** While `lacks_base_checkpoint`, the write of a member that no working disk can replace has no timeout.

**Open.** The previous run's last write keeps its timeout, since a hung disk would otherwise hold the healthy groups for 30 minutes, and
postpone their own copies. The next run repeats that write, so its first step waits for up to two writes.

**Failed attempt.** Exempting only intact writes took 110 s: `_repair_stalled_job` starts the first write of the next run, which is not intact.

**Tests.** `tests/scenarios/test_last_checkpoints.py`: `test_base_checkpoint_times_out_only_on_a_replaceable_holder`, and the expected
failure `test_next_run_waits_for_one_checkpoint_write`.
