# Computations of 45 s restarted the job after every step

**Found by.** The model tester `service`.

**Symptom.** Each process's second computation was "hung" after 40 s: six restarts in three steps.

**Cause.** First computations were left out of the slowest computation, which was therefore zero during the second.
The step that the restarted processes saved also reset the doubled limit.

**Fix.** Until a later computation is known, the first one stands in for it. Only a step with a later computation
resets the doubling.

**Test.** `test_second_computation_may_take_ten_first_ones` in `tests/scenarios/test_hang_limits.py`.
