# Hung callbacks stalled a job for an hour

**Found by** the model tester `tester-batch2`. Both cases were regressions of [the fix for slow callbacks](slow-callback-hung-all-groups.md).

| Symptom | Cause | Fix | Next step in one run, 3 groups on 3 loaded cores |
|---|---|---|---|
| Two groups hung after Accelerate's `optimizer.step()`, and the third waited. | The exemption from the job-wide limit ignored the waiting group, and one of three is too few for the other rules. | No callback is exempt once an idle contributor waits. The callback that it has ended raises the limit tenfold, which protects groups that are only slower. | After 49 s. The tester measured 50 s with 0.6.0. |
| One group hung in the Trainer's `on_epoch_end`. | The epoch hooks used `extend_deadline`, which protects a single group. | They use `track_callbacks`, as the step hooks do. | After 4 s. |

**Cost.** An epoch hook of the Trainer that is slow in only one group makes that group late, as in 0.6.0.

**Open.** If the minority waits in a script's barrier, the service sees an extension, as for a checkpoint. Ending the exemption at any extension would kill healthy groups
whose slow callback overlaps the main group's checkpoint. A fix needs a heartbeat field that marks a barrier.

**Tests.** `test_hung_callbacks_are_detected_while_one_group_waits` and `test_only_callbacks_are_exempt_from_the_job_wide_limit`.
