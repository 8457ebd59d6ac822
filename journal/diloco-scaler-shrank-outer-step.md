# A GradScaler shrank DiLoCo's outer step

**Found by.** The model tester `adapter` (wrong-10).

**Symptom.** With a scaler in `state=`, the global weights moved by 0.000077 instead of 2.57.

**Cause.** The Replica took the scaler for that of the submitted gradient, which the local loop had already unscaled.

**Fix.** A contribution of DiLoCo has no overflow flag, so its update neither unscales nor changes the scale. The scaler is an ordinary object of `state=`. Stored updates of 0.6.0 have the flag, and replay as they ran.

**Cost.** None.

**Tests.** `test_scaler_in_the_state_leaves_the_outer_gradient_unscaled` in `test_diloco_rules.py`, and `test_diloco_stored_job.py`.
