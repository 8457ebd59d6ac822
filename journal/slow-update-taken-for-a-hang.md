# A slow update removed healthy groups and quarantined a good batch

**Found by.** A model tester.

**Symptom.** With updates of 3.5 s and computations of 0.3 s, the group that ended an update last was removed as
late. After one real hang, every retry of its batch was killed.

**Cause.** `_is_late` compared a busy time that includes the update and the code after `submit_gradients` with a
computation time that does not.

**Fix.** The slowest computation now includes the longest busy time of each acknowledged step, and those that have
ended in the current one. A first computation and the work between two `iter_steps` calls do not count. As after a
slow computation, one slow update lengthens the limits for 64 steps.

**Failed attempt.** Counting the running busy time at an acknowledgement let a hang in the next computation, which can
delay that message, extend its own limit.

**Tests.** The tests with `update` in their names in `tests/scenarios/test_busy_times.py`.
