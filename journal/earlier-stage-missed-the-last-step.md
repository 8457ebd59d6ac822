# Closing groups did not wait for a group in an earlier stage

**Found by.** The model tester `stage-check`.

**Symptom.** A group that evaluated after its first loop missed the second Replica's last step. If it had been
restarted, `run` hung without a final export.

**Cause.** The end or close of any Replica counted as having the last step. A repeated one also left the current run,
so the next Replica waited for a run that never started.

**Fix.** Closing groups wait for a launcher's program that is in an earlier stage, or has just closed one. That
Replica leaves the run only if it holds the last step of a completed run.

**Cost.** A close can wait up to 60 s for such a group.

**Test.** `test_closing_groups_wait_for_a_group_in_an_earlier_stage`.
