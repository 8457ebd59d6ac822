# One lost machine restarted a grown job

The model tester `known` grew a job from one group to five, and lost the first machine. Its replacement trained from step 1.

**Cause.** To a service with `--groups 1`, one empty group is a first start. No rule on reports can tell the difference. `resize`
also kept the default minimum of 1.

**Fix.** A service refuses a growth unless its own `--groups` is at least min(3, new count), or one launcher runs the job, whose groups
see each other's directories. A false start then needs three lost disks, or a command that was not updated. A growth keeps a majority as a majority. Doing so in a shrink too would lower a minimum that the operator may have chosen.

**Cost.** One restart of the service before a job of one or two groups grows.

**Tests.** `growth-needs-three-groups-in-the-options` and `test_launcher_of_the_whole_job_follows_resizes`.

## The service's original `--groups`

An empty launcher with the current `--groups` exited with 2, since it took the smaller service for a mistake. It now starts its groups, which
report its highest group, and the service creates no job without that one. A mistyped new job therefore waits with that reason,
unless the launcher has all groups. `tests/launcher/test_outdated_group_count.py` shows both.

## Why unchanged commands start a new job

1. A service with `--groups 3` and groups 0 to 2 start on empty disks for the first time. All are healthy, so P5 requires a step within 60 s.
2. That job has grown. Those four machines lose their disks and repeat their commands, and the added groups' messages are delayed for over 60 s.

The four have the same arguments, disks and messages in both, so they start a job in the second too. No record of the growth helps, since every
disk that could have it is empty or unreachable. A mandatory command for creating a job would break P5 in the first. The second loses three groups'
disks, which exceeds P7. The new job has another id, and the added groups keep their data.
