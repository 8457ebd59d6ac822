# A cordon ignored the other groups of a machine

**Found by.** A model tester, on 0.6.0.

**Symptom.** The first of a pool machine's two groups failed with its health check. The machine was cordoned with its healthy group, and the job stalled below `min_replicas`.

**Cause.** `Machine.find_group` looked only at the first group, and the launcher reported its id only while that group ran.

**Fix.** Both consider every group of the position. The first change alone passed its unit test, but not the tester's script.

**Cost.** None.

**Test.** `test_cordon_counts_every_group_of_a_machine` and `test_report_has_the_launcher_id_while_any_group_runs`.
