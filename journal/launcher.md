# The launcher

Only the chosen designs were built. The alternatives were rejected by reasoning, not by measurement.

## Leaving no process behind

Problem: a member's descendants (data loader workers, the watchdog, daemons) must end with it, also
when the launcher gets SIGKILL.

| Option | Why not |
|---|---|
| `killpg` | Misses the watchdog, which has its own process group, and any daemon. Nobody calls it after a SIGKILL. |
| `PR_SET_PDEATHSIG` alone | Reaches only direct children. |
| One guard that finds a tag in `/proc/*/environ` | Reads unrelated processes' environments, and `setproctitle` overwrites the tag. |
| The launcher as subreaper | Cannot tell which member an orphan belongs to, and dies with the SIGKILL. |
| cgroups or a PID namespace | Need privileges that batch jobs often lack. |

Chosen: one small subreaper per child, which runs without site-packages. End of file on its socket
kills the tree, so the normal kill and the launcher's death are one code path. It costs one idle
interpreter per member.

## Stopping

The first design forwarded SIGTERM. But Slurm and systemd signal every process of a job, and a
member ends at once on its second SIGTERM, so forwarding would turn each drain into a crash. A shell
wrapper would also die before its child had drained. The launcher asks the service to drain, and
signals only groups that the service cannot drain.

## Duplicate launchers

Problem: a drain named only the group, so stopping a duplicate launcher drained the other one's
group. The first remedy was a guess: a group that was connected before the launcher started is
another's. It failed when both launchers started at the same moment.

Now the members get a launcher id, rank 0 sends it in `Hello`, and the service refuses a drain with
another id. `CommandResult.is_foreign_group` marks that refusal; at first the launcher looked for its
id in the text. Three cases needed more than that:

| Case | Rule |
|---|---|
| A group on several launchers | They use the round's id. Launcher 0's own id would also let a replaced launcher drain the next round. |
| The same with `--restart-scope rank` | There is no round, so the drain of a higher rank's launcher is refused. It signals its rank, unless the group is draining after 0.5 s: a scheduler's SIGTERM plus its own would kill the rank. |
| Two launchers of two ranks | One's rank 1 can join the other's rank 0, and a SIGTERM to it drains that group. A refused launcher signals only its rank 0. SIGKILL for all would turn every stop into a crash behind a wrapper that drops the variable. |

## Groups that span machines

Problem: all launchers of a group need one new `MASTER_ADDR:MASTER_PORT` per start, before any
member exists, with no shared disk.

- A fixed port with a host list: each scheduler needs its own host lookup, and a slow old rank can
  join the new store.
- A port derived from a restart count: a replacement machine does not know the count.
- The service's redirect to rank 0: `init_process_group` runs before the Replica opens.
- Chosen: a channel on the service's port, outside the state machine. Launchers report their state
  rather than events, so the server needs no log and its restart stops no member.

A pod eviction drains the whole group, so ranks on the other machines exit with 0. Their launchers
would end and strand the replacement. A stopping launcher therefore announces itself, and its peers
then treat exit code 0 as a restart.

`MASTER_PORT` stays bound, without listening, while the group runs. Otherwise an outgoing
connection can take it during the seconds of `import torch`. `SO_REUSEADDR` is set after the bind,
so that the store can bind the port and another launcher cannot.

## The end of a job

`is_finished` alone is not the end: a program may call `iter_steps` again, and a service still shows
the previous launch as finished while new members import their libraries. The launcher also needs
one group to have left, and waits 60 s instead of 3 s if it never saw the job unfinished.

## Output

stdout has no prefix, since programs parse it. stderr has one, since eight interleaved tracebacks
are unreadable without it. Threads copy the pipes, so a slow reader of stdout blocks the members
and not the supervision.

## Giving up

A total restart limit is wrong as a default: the reference job fails every 3 minutes for weeks. The
default counts failures at one saved step, which separates a broken program from a broken machine.

## The duration of an export

An export of a tiny state never took less than about 103 ms: closing the lease joined a thread that
was in a 0.1 s `recv`. The thread now waits on the cancellation event and then reads without
blocking, so it sees a new epoch's sources up to 0.1 s later. `export_from_service` against
`examples/train_numpy.py` with 3 groups, on a shared machine, in three alternating rounds of 20:

| | Medians | Range |
|---|---|---|
| Before | 104, 105, 104 ms | 103-112 ms |
| After | 18, 18, 14 ms | 11-27 ms |

## A test that was changed after it failed

`test_job_ends_although_a_restarted_group_is_still_starting` told two groups to break through a flag
file. Once they saw it in different steps, and the later one stalled below the minimum, which is
correct. Both now break in step 100; the assertions are unchanged.

Independent model review, by a model that did not write the change: **the old test was wrong, and
the new one is as strict.**

- The old failure was reproduced on purpose, with group 0 breaking in step 100 and group 2 in step
  101. The job stalled at step 99 with one healthy group, as P5 requires. Once group 1 was allowed to
  start, it healed, step 100 was saved and the launcher exited with 0. Ending the job during that
  stall would have dropped a step that a running program had asked for.
- The early-exit case still has a final step of 100,000, so only the early-exit rule can end it.
  The limits and the assertions are the same.
- Each of these defects in `launcher/job.py` makes the new test fail:

| Defect | Normal end | Early exit |
|---|---|---|
| Late groups are never cancelled | fails | fails |
| A group that has never connected counts as drained | fails | fails |
| Programs that stop early never end the job | passes, as it should | fails |
| The early-exit rule needs one more group to have left | not run | fails |

Neither version tells the 3 s limit from the 60 s one, since the test waits 120 s.

## Defects found by following the documentation

| Mistake | Before | Now |
|---|---|---|
| A second job with the same `--export-dir` and final step | Exit code 0, and `final-step-N` kept the first job's weights | Stored under another name; exit code 2 |
| An unwritable `--export-dir` | The job ran to its end with no export | Exit code 5 at the start |
| A wrong `--group-size` for a running job | Endless restarts, since the saved step kept rising | Exit code 2 |
| `export --data-dir` with a minority of the groups | A possibly older step, silently | A warning |
| `export --data-dir` without one rank's directories | It asked for `--apply-update` | It names the rank |
