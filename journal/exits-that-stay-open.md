# Early and missing exits that stay open

Each expected failure below was run again, and still fails. In most cases, a correct use gives the service the same input as the bug,
so a rule that ends one wait ends a correct wait too.

## A member that misses the end of its run

`test_short_last_stage_survives_random_kills_until_its_end` leaves one group waiting in 18 of the seeds 0 to 417. Its members have no launcher.
In all 18, the last commit is final, the other two groups have exited at step 120, and the waiting group is the only connected one.

| Seeds | The waiting group's `left_run_number` | The service |
|---|---|---|
| 15 | It is the run of the last commit. | It has restarted, and cannot recover from one report of three. |
| 2 | It is the run of the last commit. | It has recovered, but the step's other stripes are on the groups that have exited. |
| 1 (414) | It has none. | It has restarted, and cannot recover. |

So 17 groups had been released from the last run before they were killed or restarted. That is also the state of the first group of a repeated command,
which must wait (`first-group-of-a-continued-staged-program-waits`). The 18th looks like a group that was down at the end, and starts the next command first.
A release would not satisfy the test either, since no reachable disks hold the whole step. The stall names the groups to start.
A launcher knows whether a start is a restart or a new command, and closing groups wait for its program. A fix for members without one needs an id of the command.

## The other cases

| Case | Why it stays open |
|---|---|
| A replaced machine starts an extended job early, and exits with 8. | It is the opposite error. Without records, and with the old final step as its target, the group equals a late one of the finished command. Keeping it would turn that group's exit into an endless wait. |
| A group that a shrink has removed exits instead of awaiting a growth. | The same command resumes the shrunk job, whose released machines must exit. The service also needs `has_participated` to release a surplus group that restarts during a shrink. The launcher's warning now names the remedy. |
| A rank hangs after `request_drain`. | The service [cannot tell it from work after `break`](drained-hung-group-never-exited.md), and a kill may destroy a model that is being saved. |
| All groups crash between two Replicas, beside a lost machine or after a stop. | A lost machine equals one whose program has completed, and a stopped stage equals a stopped program. A wrong restart would train beyond a stop. |
| With `--restart-scope rank`, a rank crashes after its sibling's loop. | Its heal needs a rank 0 that has left the loop. The launcher exits with 8, so the failure is visible. |
| With that scope, a rank crashes between two Replicas. | It [did not occur in 44 runs](sibling-released-between-replicas.md). |
| A restarted service has superseded the standby that recorded the end. | The fix is an exchange of commits between services, which is a change of the failover and was not attempted. |
| A rank first connects over 90 s after its sibling's SIGTERM. | It equals a restart of its group. |
| A descendant in its own process group survives SIGKILL of the launcher and the reaper. | No process remains that could kill it. That needs a cgroup or a PID namespace, which an unprivileged launcher may lack. |
| Slurm loses the batch host. | No Slurm cluster was available, so nothing was attempted. |
| A drain's confirmation reaches [neither the launcher nor its programs](service-restart-undid-a-confirmed-drain.md). | The confirmation would have to be a replicated record. |
