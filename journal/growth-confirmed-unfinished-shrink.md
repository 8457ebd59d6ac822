# A growth confirmed an unfinished shrink

**Found by.** A model tester, on 0.6.0.

**Symptom.** While `resize --groups 1` waited for its copies, `resize --groups 2` was accepted, and the shrink exited with 0. After the removed machines were erased, a retained checkpoint could not be loaded.

**Cause.** `is_shrink_unfinished` was false whenever the newest resize was a growth. The waiting command also ignored that a group which it had removed was in use again.

**Fix.** The status checks the copies whenever the job has had more groups than now. A waiting shrink fails once the job has more groups than it asked for, and names the command that waits for the remaining copies.

**Cost.** None on a step's path.

**Test.** `test_growth_does_not_end_the_copies_of_a_shrink` and `test_shrink_fails_if_a_growth_has_added_a_removed_group_again`.

The tester's script required exit code 0 of the shrink. Its port runs the advised `resize --groups 2` after the error, restarts group 1 if that was released, and keeps the trigger and the check.
