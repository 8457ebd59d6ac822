# A signal at the end of a stage ended the healthy sibling launcher

The model tester `tester-pool` sent SIGTERM to one launcher of a two-machine group between a stage's loop and its close. The other launcher logged that the job had finished, and exited with 0, so the next stage stalled. 0.6.0 has the same bug.

**Cause.** A group that is drained after its loop gets `MemberReleased` from its next Replica, before that Replica opens. The program file still showed the finished loop, so the launcher took the exit for the program's end.

**Fix.** That release now clears the finished step in the program file, as an opening does. The launcher then treats it like any release before a loop's end, and waits for a replacement of its sibling. A program without another Replica still ends normally.

**Test.** `test_signal_in_the_last_step_of_a_stage_ends_no_sibling_launcher` in `tests/launcher/test_foreign_faults.py`.
