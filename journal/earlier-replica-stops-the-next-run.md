# An earlier Replica's `request_stop` ends the next run

[Named stages](named-stages.md) have since fixed what this entry calls open, and its expected failures are ordinary tests.

**Found by.** The model tester `fifth-record`, in a randomized run. The bug is open. It was not tried on 0.4.0.

**Symptom.** Every group calls `request_stop` after a stage's completed loop. A lagging group opened that stage's Replica as the
next run started, and its call stopped that run at step 50 of 56. One crash suffices too: on real processes, a group that was
killed in the second Replica repeated the first one's call. The job finished at step 34 of 250.

**Cause.** The Replica joins the current run, and `Stop` does not identify a stage.

**Failed attempt.** `_find_stop_cause` skipped a group of an earlier stage while another had a higher final step. That fixed the
simulated case, but lost a valid stop. A resumed program calls `iter_steps(10)` and `iter_steps(250)` in one Replica, and one group
requests a stop between them and closes. On real processes, the others trained to step 250 instead of stopping at step 18.
The two programs differ only after the close, when one opens another Replica. The change was not kept.

**Not tried.** The service could defer such a stop until the launcher reports the program's exit. A launcher could also pass
the stops of closed Replicas to its restart, which would not cover a lagging group.

**Tests.** In `tests/scenarios/test_late_groups.py`, `test_earlier_replica_does_not_stop_the_next_run` is an expected failure.
`test_stop_after_a_saved_iteration_ends_a_resumed_run` fails with the attempt.
