# Bugs of stages and launchers that stay open

Each has a row in the known issues and a strict expected failure.

## A rollback into a previous Replica of the same name

The [prototype](rollback-mixed-two-loops.md) that keeps `LoopHistory` across Replicas was built again, and failed in the same test. Two groups restarted, repeated the first Replica, and so ended run 1 at step 5.
The third group had been between its Replicas, and opened the second one for run 1. It healed to step 5, got no step that could have raised `RestartRequiredError`, and never joined run 2.
Restarting it whenever its loop ends early under a new job id would also restart it after a real stop, and the new process would train beyond that stop.
So the prototype makes a correct program lose a group, and it was discarded. A fix needs the service to tell a repeated end of a run from a stop.

## The changes of a stage that is a separate command

A new process with deliberately changed weights gives the Replica the same input as one whose model has an unseeded initialization: a state that equals neither step 0 nor the saved step.
The second is correct, and needs the job's state. A new optimizer likewise equals that of any resume. A refusal is possible only if the program has loaded a part of the saved weights,
and it would need the previous command's digest of each tensor. That was not built.

## Launchers

| Case | Why it stays open | Test |
|---|---|---|
| A rank's crash after its sibling's death counts as its own. | A rank that raises closes its sockets before it exits, so even a delay for the other launcher's notice cannot order the two. A lost machine sends no notice. | `test_crash_after_the_death_of_a_sibling_counts_for_no_healthy_machine` |
| A pool or a job of one group awaits a replacement after signals to all members. | A rank that has exited before its signal equals one that was to get none, whose launcher must wait. | `test_launcher_awaits_no_replacement_after_signals_to_all_members` |
| A launcher that restarts at the job's end exits with 7. | It equals the first launcher of a repeated command, which must wait. | `test_launcher_that_restarts_after_the_end_of_its_job_has_no_timeout` |
| `drain` refuses a group that a member's signal has drained. | The service would have to confirm the drain of an absent group, and a waiting launcher would have to tell that from an earlier drain, after which it is the replacement. That was not built. | `test_drain_ends_a_launcher_that_awaits_the_replacement_of_a_signalled_member` |
| The close of a repeated stage waits for an incomplete group. | A run with six launchers confirmed the cause: the heal ended at once, and the close 60.0 s later, which is `--close-timeout`. The incomplete group's launcher reports it as expected. The same report keeps the last step available for a machine that reboots at the job's end. | `test_no_close_waits_for_a_group_that_has_lost_a_launcher` |
