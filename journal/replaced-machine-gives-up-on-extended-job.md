# A replaced machine gives up if it starts an extended job early

**Found by.** The model tester `rerun-check`. Open.

**Symptom.** A group with an empty directory starts the next run 175 s before its peer, with the last run's final step
as its first `iter_steps` target. `run` exits with 8 after six failures. No step is lost.

**Cause.** Without a stored `left_run_number`, it looks like a group that missed the last run's end. The service releases
it every 20 s, and the launcher counts each release as a failure.

**Rejected by reading.** `orphans._has_missed_final_step` could exclude a leader that has a launcher, no job id and not the ended
run's number. A replacement that arrives after the job's last run sends the same messages, and would then wait forever. That case
is the more common one. Only the end of the loop tells them apart, and that needs the data of the absent groups.

**Test.** The expected failure `test_replaced_machine_waits_for_the_other_groups_of_an_extended_job`.
