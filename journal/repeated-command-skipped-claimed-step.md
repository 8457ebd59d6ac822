# A repeated earlier command did not save a claimed step

**Found by.** The model tester `rerun-check`. A regression of d6a04e2.

**Symptom.** `run -- train 40 && run -- train 200` was killed in its second command, and repeated. The first command's
export failed every time. Without the service's disk, its loops ended below a step that `on_saved` had reported.

**Cause.** Every Replica with an earlier run's final step left the claimed step to its program's next Replica. These
programs had none.

**Open. Drafted fix, not applied.** The commit's `is_later_stage` records that the run's programs had closed a Replica before. Only then is a
repeated one excluded. Otherwise it saves the step, and its close does not count as a member's.

**Limits.** The flag describes the killed programs. If a job of several Replicas per program is resumed with the first
one alone, that still ends on the last commit. If commands have different updates and the last commit has a checkpoint,
the repeated one applies the claimed step with its own update, as before d6a04e2. Both follow from the code; neither was run.

**Test.** The expected failure `test_repeated_command_saves_a_claimed_step`.
