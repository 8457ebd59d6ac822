# One lost machine restarted a grown job

The model tester `known` grew a job from one group to five, and lost the first machine. Its replacement trained from step 1.

**Cause.** To a service with `--groups 1`, one empty group is a first start. No rule on reports can tell the difference. `resize`
also kept the default minimum of 1.

**First fix.** A service refuses a growth unless its own `--groups` is at least min(3, new count), or one launcher runs the job, whose groups
see each other's directories. A false start then needs three lost disks, or a command that was not updated. A growth keeps a majority as a majority. Doing so in a shrink too would lower a minimum that the operator may have chosen.

**Cost.** One restart of the service before a job of one or two groups grows.

**Tests.** `growth-needs-the-new-count-in-the-options` and `test_launcher_of_the_whole_job_follows_resizes`.

## The service's original `--groups`

An empty launcher with the current `--groups` exited with 2, since it took the smaller service for a mistake. It now starts its groups, which
report its highest group, and the service creates no job without that one. A mistyped new job therefore waits with that reason,
unless the launcher has all groups. `tests/launcher/test_outdated_group_count.py` shows both.

## Why unchanged commands started a new job

This was a chosen trade-off, not an impossibility. Compare two executions:

1. A service with `--groups 3` and groups 0 to 2 start on empty disks for the first time.
2. That job has grown. Those four machines lose their disks and repeat their commands, and the added groups' messages are delayed for over 60 s.

The four have the same arguments, disks and messages in both, so no rule on reports separates them. Two changes of the interface would, and P5,
which covers only a resumption, forbids neither. Both were at first rejected untried:

| Change | Cost |
|---|---|
| Every first start needs `recover --new-job`. | Every start command of 0.4.0 stalls. A script that includes the new command has the same loss. |
| `find_growth_error` refuses every growth beyond the service's `--groups`. | The documented `resize` of a running job fails until the service restarts: at each growth, not once in an upgrade. If a launcher with an index runs the service, `--groups` also determines its groups. The loss remains if the replacement machine gets the original command. |

The second execution loses three groups' disks, which exceeds P7. The new job has another id, and the added groups keep their data.

Simulator seed 1267559 reaches it with two lost group disks, since the third group had never joined.

## The full count is now required

The second change was adopted later, since a silent new job costs more than a refused command. Its cost is avoided by a declaration:
`resize --service-command-updated` says that the service's next start has the new count. A standby copies `--groups` from the working
service, so the rule also holds after a takeover. A false declaration keeps the old risk; the scenario tests make one on purpose, since they
restart services with their original options. `tests/scenarios/test_growth_declaration.py` has the rule.

## An inherited size is not the command's

The claim that the rule holds after a takeover was wrong. A standby, like a service without `--min-replicas`, raises its `group_count`
to the job's, so that the inherited minimum is valid. In simulator seed 10000000219, a standby took over 7 groups, shrank them to 4 and
accepted an undeclared growth to 7, although every command had `--groups 3`. An earlier fix had covered only a fenced service.
`command_group_count` now keeps the option whenever `group_count` is inherited, and standbys copy it.
