# A draining group neither exits nor rejoins a job below its minimum (open)

**Found** by simulator seed 8830002, which also fails on 7acde37c and passes on 0.6.0.

**Symptom.** A job of four groups with `min_replicas=3` drains one group. Another group is lost after the drain's boundary, and before the repair has restored the copies.
The job stalls with `waiting for groups 1, 2`, and the drained group's processes keep running, so the operator cannot start that group again. No step is lost.

**Cause.** Since [a drain waits for its copies](departure-confirmed-before-its-copies.md), `_find_needed_sources` keeps the group until a repair that needs a running epoch. `_cancel_unsafe_drain` applies only at the boundary.
Release 0.6.0 released the group at once. Its job stalled too, but a start of the drained group ended that stall.

**Remedies,** each run in the simulator: start the lost group, also with an empty disk; restart the service, which cancels the drain; or run `drain --force` and start the drained group again.

| Option | Result |
|---|---|
| Release the group. | Rejected. Its stripes matter most at that moment, and its exit would not end the stall. |
| Close the group's session once the job has been below its minimum for some time. | In the simulator, a reset of that connection cancels the drain, and the job resumes with the group. Not landed: the group counts as drained until its next report, and I could not verify in the remaining time what a waiting command, a pool's cordon or a last upload does in that interval. A slow restart of another group would also cancel a drain that completes today. |
| Add a transition from `DRAINING` to `NONE`. | Not tried. It is probably the right fix, and needs the same verification. |

**Tests.** `test_draining_group_exits_or_rejoins_if_the_job_falls_below_its_minimum` is the expected failure, and `test_start_of_either_group_ends_the_stall_during_a_drain` covers two remedies.
