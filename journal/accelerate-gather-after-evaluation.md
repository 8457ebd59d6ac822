# Gathering an evaluation's objects inside an epoch was refused

**Found by.** The model tester `frameworks-check`.

**Symptom.** `gather_for_metrics` of strings after the evaluation loop raised an error about a training batch.

**Cause.** Inside an epoch, the check accepted only calls within the evaluation loop.

**Fix.** Objects may also follow that loop. Tensors there stay refused, since they may be the step's own loss, and the error names the alternative.
With several contributors, [a later decision](framework-remaining-wrong-results.md) refuses objects there too.

**Test.** `test_objects_of_an_evaluation_inside_an_epoch_are_gathered`.
