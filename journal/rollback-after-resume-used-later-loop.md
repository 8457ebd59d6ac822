# A rollback after a resume computed steps in a later loop

**Found by.** A model tester. Release 0.6.0 has it too.

**Symptom.** A program derived its phase from the saved state. After a resume at step 106 and a rollback to step 60, it trained steps 61 to 100 with the code of the next phase, and exited with code 0.

**Cause.** `LoopHistory` recorded a loop's `final_step`. The resumed program's first loop had ended on step 106, from which the program chose to skip a loop.

**Fix.** It records the step on which the loop has ended.

**Cost.** After a resume, a rollback within the current loop, but to before the resumed step, restarts the program without need.

**Test.** `tests/member/test_rollback_across_loops.py`.
