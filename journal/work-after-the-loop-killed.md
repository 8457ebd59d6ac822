# The launcher killed a program that saved its model

**Found by.** The model testers `service` and `launcher`.

**Symptom.** With no fault, a group was killed 3 s after the others had closed. Its file was
truncated, and `run` exited with 0.

**Cause.** The stop removed the group and erased its position, so the launcher took it for a late
starter.

**Fix.** A stopped member keeps its position. The launcher kills only programs that have not
connected, and reports a failure after the end with code 8.

**Cost.** A program that hangs after its last loop keeps its launcher.

**Test.** `test_work_after_the_loop_outlasts_the_run_and_its_failure_is_reported`.
