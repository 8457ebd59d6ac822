# An upgraded job of 0.2.0 differed in one bias

**Found by.** A model tester, as a lead.

**Symptom.** An AdamW job that was upgraded from 0.2.0 after 12 of 40 steps had equal samples, but weights that differed from a new job's by 0.02 to 0.05.

**Cause.** This is no bug. The model has a bias directly before a batch normalization, so that bias's gradient is only rounding error, which Adam scales to the learning rate.
The changelog of 0.3.0 announces a change of the update's last bit, through correctly rounded square roots.

| Variant | Largest difference |
|---|---|
| AdamW | 0.037 |
| AdamW, compared without that bias and the running mean | 4.8e-7 |
| AdamW, on a model without that bias | 4.8e-7 |
| SGD | 0 |

A job that continued from the export of 0.2.0 had the same differences.
