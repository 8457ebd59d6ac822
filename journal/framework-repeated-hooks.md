# Repeated hooks changed the saved state twice, or not at all

**Found by.** The model tester `connectors`.

**Symptom.** A restart froze a layer again for the whole job, and applied the `Trainer`'s `on_epoch_begin` twice. An Accelerate buffer counted an undone step.
A recomputed step lost what `on_log` had counted. After a `break` or an early stop, buffers returned to the saved step's values.

**Cause.** Dry runs and undone steps reverted neither `requires_grad` nor, in Accelerate, buffers, and the `Trainer` had no dry run. A repeated log entry skipped
all callbacks. Closing the Replica loads the saved step.

**Fix.** One record covers flags, buffers, options and schedulers in all three integrations, and is restored after the close. Callbacks with saved state get
repeated entries. A `break` leaves the job at once.

**Test.** `test_restart_does_not_freeze_a_parameter_again`, `test_repeated_callbacks_change_the_saved_state_once`, and the tests of buffers in
`tests/frameworks/test_*_scripts.py`.
