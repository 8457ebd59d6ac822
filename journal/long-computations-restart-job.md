# Computations of 45 s restarted the job after every step

**Found by.** The model tester `service`.

**Symptom.** Each process's second computation was "hung" after 40 s: six restarts in three steps.

**Cause.** First computations were left out of the slowest computation, which was therefore zero during the second.
The step that the restarted processes saved also reset the doubled limit.

**Fix.** Until a member has finished a second computation, first ones count too. A job that turns slow later is
restarted with doubling limits until one computation finishes, which then sets the limit.

**Failed attempt.** Keeping the doubled limit through a step of first computations made the next hanging batch cost
80 s, against P5, in three simulator seeds.

**Test.** `test_second_computation_may_take_ten_first_ones` in `tests/scenarios/test_hang_limits.py`.
