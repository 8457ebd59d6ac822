# A repeated earlier command did not save a claimed step

**Found by.** The model tester `rerun-check`. A regression of d6a04e2.

**Symptom.** `run -- train 40 && run -- train 200` was killed in its second command, and repeated. The first command's
export failed every time. Without the service's disk, its loops ended below a step that `on_saved` had reported.

**Cause.** Every Replica with an earlier run's final step left the claimed step to its program's next Replica. These
programs had none.

**Fix.** Such a Replica is admitted for the claimed step again, and its close does not count as a member's. Its leader
acknowledges only the claimed result. After another result or an exception, it leaves the epoch, and reports
`has_other_update`. Only then does its iteration end below the step.

**Rejected.** A flag `is_later_stage` in `Hello`, `CommitRecord` and `OpenTransfer`, so that only programs that had closed
a Replica skipped the step. It stalled on a checksum mismatch if the two commands' updates differed.

**Cost.** The repeated Replica waits for `min_replicas` groups. With another update, it costs one epoch and one removal.

**Open.** A command with another `apply_update` has no code that can rebuild the later steps, so its loop ends on an
earlier saved one. Refusing it would keep the script from reaching the later command.

**Tests.** `test_repeated_stage_saves_a_claimed_step_only_if_it_reproduces_it`, and the three `claimed-step` scenarios in
`tests/scenarios/test_runs.py`. Open: `test_repeated_command_with_another_update_ends_on_the_claimed_step`.
