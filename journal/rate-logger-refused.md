# A logger of the rate was refused as a scheduler

**Found by.** The model tester `adapter-check`.

**Symptom.** The launcher exited with 8 for an object that only read `param_groups`, and for a schedule that got
`step.index`.

**Cause.** Any subscript assignment in the bytecode counted as a write of `param_groups`.

**Fix.** The methods of candidate classes are wrapped while the Replica is open. A call counts only if it changes a
counter, assigns an option and has no integer argument.

**Cost.** A bound method that the program stored before its loop is not observed.

**Test.** `test_rate_logger_and_schedule_that_gets_the_index_are_accepted` in
`tests/torch_adapter/test_changes_outside_steps.py`.
