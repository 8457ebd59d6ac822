# A signal at the end of a stage ended the healthy sibling launcher

The model tester `tester-pool` sent SIGTERM to one launcher of a two-machine group between a stage's loop and its close. The other launcher logged that the job had finished, and exited with 0, so the next stage stalled. 0.6.0 has the same bug.

**Cause.** A group that is drained after its loop gets `MemberReleased` from its next Replica, before that Replica opens. The program file still showed the finished loop, so the launcher took the exit for the program's end.

**Fix.** That release now clears the finished step in the program file, as an opening does. The launcher then treats it like any release before a loop's end, and waits for a replacement of its sibling. A program without another Replica still ends normally.

**Test.** `test_signal_in_the_last_step_of_a_stage_ends_no_sibling_launcher` in `tests/launcher/test_foreign_faults.py`.

## The signal reaches a member instead of its launcher

The model tester `tester-operator4` found the same exit, with code 0 or 8, in 6 of 7 runs of a pool. 0.6.0 has it too.

**Cause.** The signalled member's launcher announced the group's finish, since the end of the stage's run counts as the job's end. Its sibling then could not restart.

**Fix.** That launcher announces no finish if its ranks were released inside a loop or by their next Replica. The sibling already used this condition.

**Test.** `test_signal_at_a_run_end_ends_the_group_only_if_its_program_has_finished`.
