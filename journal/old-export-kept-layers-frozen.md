# An export of 0.4.0 kept a layer frozen

**Found by.** The model tester `adapter-check`.

**Symptom.** A second stage that froze nothing never trained the layer that the first stage had frozen.

**Cause.** An absent initial mask meant both "none was frozen" and "not recorded".

**Fix.** A new job always records the mask. Without one, the program's flags are used, as in 0.4.0, and a difference is
logged.

**Cost.** A layer that such a job unfroze in a step is frozen again if the program freezes it before its loop. The
export is the same as for a second stage that freezes it deliberately, so no rule serves both.

**Test.** `test_export_without_an_initial_mask_freezes_no_trained_layer` in
`tests/torch_adapter/test_restored_values.py`, with an expected failure for that case.
