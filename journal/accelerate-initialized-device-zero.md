# Accelerate initialized on device 0 in every group

**Found by.** The model tester `review`, by reading (program-1). No GPU has run the bug or the fix.

**Cause.** `PartialState` selects device `LOCAL_RANK`, which is 0 in all groups of a launcher, before the integration assigns the member's device.

**Fix.** Importing either integration sets `LOCAL_RANK` to the member's device index if there is an accelerator, as under Slurm. The constructor would be too late,
since `TrainingArguments` initializes that state. `is_local_main_process` is then true only on device 0.

**The other mismatch stays open.** With cuDNN, `flatten_parameters()` rebinds an RNN's weights in each call. Its refusal now names that call and the remedy.

**Tests.** `test_accelerate_initializes_on_the_device_of_its_member` with a mocked device count, and the expected failure `test_rnn_may_flatten_its_parameters`.
