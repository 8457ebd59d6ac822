# A repeated `training_step` writes later weights (open)

**Found by.** A model tester of an earlier round (K137).

**Symptom.** A `training_step` prints the step counter and the weight to an open file. After a kill at step 6, the file has a line with the counter 5 and the weight of step 6.

**Cause.** A process repeats the epilogue of step N after a `training_step` with the counters of N - 1. Only the weights of N exist. Warm-ups are not affected, since their counters match their weights.

| Attempt | Outcome |
|---|---|
| Skip the call, and pass a constant loss to the hooks. | The file is right. A hook that reads the step's outputs, and a validation that reads an attribute that `training_step` derives, both crash after a fault. Saved outputs would not help the second, and may exceed the 4 KiB of a step. |
| Give the call the counters of step N + 1, whose batch and weights it has. | The file is right. Outputs that depend on the batch index no longer match their hook, which crashes, and the validation logs 20 instead of 18. |
| Skip the call only if the program defines no later hook. | Not built. The failing validation above defines none. |
| Refuse the repetition unless it is declared free of side effects. | Not built. Every job repeats an epilogue at its first resume, so every program would need the declaration. |

Both attempts exchange a wrong side output for a crash or a wrong validation of a supported program. A fix must save an epilogue's changes before the next step, so that none is repeated.

**Tests.** `test_lightning_repeated_step.py` has the expected failure, and the two programs that the attempts broke.
