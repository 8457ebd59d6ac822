# A restarted service hides the run's end that a standby has recorded

**Found by.** The model tester `fifth-record`, from a lead of `closing-record`. The bug is open, and 0.4.0 has it too.

**Symptom.** One of four groups was paused, and the service was killed. A standby ended the run, and the other groups exited.
The service was then restarted on its own directory. The resumed group still waited in `recovering` after 100 s.
Without that restart, it exits with 0.

**Cause.** The restarted service fences the standby, whose log alone has the commit with `is_final`. Neither can recover from one report.

**No fix was attempted.** It would change fencing or recovery, with too little time left to test that. The stall loses no step.

**Test.** `test_late_group_learns_the_end_that_a_standby_has_recorded` in `tests/scenarios/test_late_groups.py`, an expected failure.
