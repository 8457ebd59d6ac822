# A reproducible job moved a suspect batch

The model tester `tester-core3` let two disks hang, and a `--reproducible` job ended with other weights and exit code 0. Release 0.6.0 has it too.

A batch of step N + 1 became a suspect, and the service then dropped the adopted step N. `plan_fixed_schedule` deferred each suspect that was not in the first step's row, into retry rows that ignore the order.
In a reproducible job, such a suspect now stays in the ascending pool. The [false suspicion](hung-disk-blamed-batches.md) is fixed separately.

Test: `test_suspect_of_any_step_keeps_its_step_in_a_reproducible_job` in `tests/protocol/test_fixed_batch.py`.
