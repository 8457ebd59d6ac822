# A `break` in a predicted trial dropped the last step

**Found by.** The model tester `tester-checks` (its find 5). It is a regression from 0.6.0.

**Symptom.** `forward` kept a running mean in an attribute, and the loop had `if step.index >= 20: break` after its submission. The job ended on step 19.

**Cause.** A predicted [trial](stale-read-trials.md) precedes its step as a warm-up with the same index, so the program left before the real step.

**Open.** Three options were rejected by analysis. The trial's gradients come from the initial attributes, so they cannot be submitted. Without predictions, the code after every submission would first see the previous step's model. A refusal would also hit a correct `break` on a time limit.
