# A healed group's next Replica inherited the end of the previous stage

**Found by.** The model tester `final-record`.

**Symptom.** A group reached a stage's final step by a heal, and closed its Replica while the members still evaluated. Its next
`iter_steps(30)`, in the same program or the next command, ended at step 20, and the program exited with 0.

**Cause.** The close of a group that was no member may be a repetition, so it does not count toward the end of the run. Its
release therefore had no `left_run_number`. The next Replica joined the current run, whose end lowered its final step.

**Fix.** Such a group leaves the run unless it is in an earlier stage, or an open Replica has a higher final step. If the run
goes on, its next Replica joins it by saving a step.

**Rejected.** Counting that close, which could end the run of an unreachable group with a higher final step.

**Tests.** The scenario `healed-group-opens-its-next-replica-first`, and
`test_next_command_of_a_healed_group_does_not_inherit_the_end_of_the_run`.
