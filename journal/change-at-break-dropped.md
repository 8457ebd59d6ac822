# A change next to `break` was dropped

**Found by.** The model tester `adapter-check`.

**Symptom.** A second loop trained at the rate 0.1, although the program had assigned 0.001.

**Cause.** A new iterator undid all changes of small state since the start of the unsubmitted step, and reloaded
`requires_grad`.

**Fix.** The step keeps its changes. The values are recorded when its iterator is released, and a later change is
refused like any other between loops. Keeping that change would repeat a relative one at each restart; refusing both
kinds would stop loops that count before they break.

**Cost.** While a variable holds the iterator, a change after `break` counts as part of the step.

**Test.** The first two tests in `tests/torch_adapter/test_unsubmitted_steps.py`.
