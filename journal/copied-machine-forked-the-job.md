# A machine that was replaced from a copy forked the job

The model tester `second-check` replaced a frozen machine from an earlier copy of its disk. The original later returned beside a group
that had missed the newer steps, and the two saved about 40 steps again. Version 0.4.0 did so too.

**Cause.** Only an empty disk counted as a replacement. The original's launcher vouched for its disk, so no rule discounted it.

**Fix.** `JobRecord.restart_epochs` names the epoch that admitted each restarted disk. That disk stays restarted until it enters an epoch, so
a current disk from before it is another machine, and counts as empty. Once the epoch has saved a step, the entry moves to
`disk_epochs`, which also excludes a rebooted original.

**Rejected.** With `disk_epochs` at once, two power losses in a row would make all disks empty.

**Model.** Random walks with two machines per group forked the first draft: an epoch that a recovery knew only as a proposal had
admitted the copy, and the next one kept the original. The disks of an unresolved proposal are therefore recorded again.

**Tests.** `copied-machine-is-no-proof` and `rebooted-originals-are-no-proof` in `tests/scenarios/recovery/`, and the simulator's `check_replacement`.
