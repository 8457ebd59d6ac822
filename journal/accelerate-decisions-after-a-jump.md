# An Accelerate script decided on an epoch that had not ended

**Found by.** The model tester `frameworks`.

**Symptom.** A pause or a rollback stopped a job early. A rollback to step 0 lost the first epoch's learning rate. A script that read its gradients could not resume.

**Cause.** A jump to another epoch must end the inner loop, so the script's code for the end of an epoch runs. Its trigger and its `break` were kept.
Epoch 0 was not yielded again, and a dry run had no backward pass.

**Fix.** That code runs as part of the undone step: its changes and triggers are discarded. A `break` cannot be undone, so the process exits with code 1, and its
successor decides on the saved step. Epoch 0 is yielded again, and a dry run computes gradients.

**Cost.** One restart of a group that breaks there.

**Test.** `test_jump_to_another_epoch_stops_nothing`, `test_rollback_to_step_zero_repeats_only_the_start_of_the_first_epoch`,
`test_script_that_reads_gradients_resumes`.
