# A loaded best model got the buffers of the last step

**Found by.** The model tester `adapter-check`.

**Symptom.** After `break` and `load_state_dict`, closing the Replica left the best weights with later BatchNorm
statistics. `use_saved_state()` showed the same mixture.

**Cause.** Every difference from the saved buffers was taken for a forward pass of the unsubmitted step.

**Fix.** Buffers stay if the program has written a parameter, or has changed them after `break`.

**Cost.** None.

**Test.** The last two tests in `tests/torch_adapter/test_unsubmitted_steps.py`.
