# An undone step left a Lightning module in eval mode

**Found by.** The model tester `client-programs`.

**Symptom.** After one pause or rollback, a hook that ran `eval()`, logged and restored the mode never reached its last line. All later steps trained in eval mode.

**Cause.** Loggers, writers, the Trainer's `evaluate` and `predict`, and Lightning's `optimizer.step` raised the private `StepUndoneError` through the script's hook.

**Fix.** Those calls only mark the loop as undone and skip their effect. The integration raises the error once the hook has returned. The rest of an `optimizer_step` hook is a dry run.

**Cost.** A callback's `evaluate()` on an undone step returns the metrics of the last saved one.

**Test.** `test_undone_step_interrupts_no_hook`, `test_undone_step_interrupts_no_callback`.
