# A change between two stages was discarded after a restart

**Found by.** A model tester.

**Symptom.** A stage ended by `break`, and the program then reset its head. That was refused, but a repeated command or a crash before the close trained on without the reset, and exited with code 0.

**Cause.** A Replica that had computed no step and had not reached its `final_step` took its state for a later stage's, and skipped the comparison.

**Fix.** The state is also its own if the commit in its release shows that the job is still in its stage.

**Test.** `test_change_after_a_break_is_refused_again_by_a_repeated_command`.
