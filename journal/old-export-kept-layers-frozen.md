# An export of 0.4.0 kept a layer frozen

**Found by.** The model tester `adapter-check`.

**Symptom.** A second stage that froze nothing never trained the layer that the first stage had frozen.

**Cause.** An absent initial mask meant both "none was frozen" and "not recorded".

**Fix.** A new job always records the mask. Without one, the program's flags are used, as in 0.4.0, and a difference is
logged.

A layer that the export trains and the program freezes before its loop is refused in the new job's first step. The job may
have unfrozen it in a step, or the program may be a second stage, and the export is the same in both cases.

**Cost.** Such a second stage must freeze the layer inside its first step.

**Test.** `test_export_without_an_initial_mask_freezes_no_trained_layer` in `tests/torch_adapter/test_restored_values.py`.
