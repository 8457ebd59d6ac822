# An empty loop hid the next run from the launcher

The model tester `restart-check` crashed one of two groups between two Replicas, and it was never restarted. 0.4.0 exits with 8. The survivor's
second Replica began with a target that was already saved. The end of that loop cleared `awaited_run_number` before the launcher had read it, so
the launcher took the job for finished. Each `iter_steps` call now sets that number.

Test: `test_group_is_restarted_for_a_replica_whose_first_target_is_saved`.

**Regression.** The model tester `correction-check` lost a group whose second Replica had joined the others' first run. Its launcher still awaited
another run, and exited with 8. A Replica that has trained now awaits none. Test: `test_replica_that_has_trained_awaits_no_run`.
