# A learner ended its loop on a fork's step with the parent's job id

**Found by.** The model tester `release-check`.

**Symptom.** A group was paused across a rollback, and then healed to its loop's final step. `replica.job_id` still named the parent,
whose step of that index has other weights.

**Cause.** `JobIdentity.start_heal` announced an id only in a process that had entered no epoch. A former member learned the fork's id
at its next admission, and a loop that ends during the heal has none.

**Fix.** A rank announces its heal's id before it ends its loop. `on_rollback` still runs before the next contribution.

**Test.** `test_loop_that_ends_during_a_heal_has_the_job_id_of_its_step`.
