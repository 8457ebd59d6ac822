# An admitted rank installed an older snapshot

**Found by.** The model tester `correction-check`.

**Symptom.** A rank of a one-group job was restarted in its second Replica. In 3 of 17 runs under load, the job exited with 0, and that rank's
part of the final export lacked two saved updates.

**Cause.** The second Replica's initial state was the head, labelled as step 0. Its checksum admitted the rank. The heal saw only step 0, and
installed the older snapshot just before the admission ended its replay. The rank then labelled that state as the head. No other group
existed whose checksum would have differed.

**Fix.** A heal whose state has the target's checksum takes it as the target, and installs nothing. A rank also fails if it enters an epoch with
another checksum than the head's. That check stopped the checker's injected defect `admit_without_checksum_match`, which now disables it too.

**Tests.** `test_initial_state_that_equals_the_target_is_not_replaced` and `test_rank_with_an_older_state_enters_no_epoch`.

**Recurring states.** The model tester `admission-check` got the same result, also with 0.4.0, from a state that recurs exactly: a replay reported the
target's checksum at an earlier step, and continued. The comparison now precedes each change of the state. Test:
`test_replay_ends_on_the_first_reported_state_that_equals_the_target`. By reading only, a report that is in flight while the target advances
to an equal checksum may still race.
