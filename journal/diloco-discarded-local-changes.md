# DiLoCo discarded changes of the local model

**Found by.** The model testers `adapter`, `field` and `leads` (wrong-10).

**Symptom.** An EMA in a frozen parameter stayed at its initial value. An added head differed between the groups by 0.056, and was missing from the export. A resume reset the rate of an inner `ReduceLROnPlateau`.

**Cause.** The Replica checks and saves only the global model, which got nothing but the trained parameters' differences and the buffers.

**Fix.** We went through the rules of the plain loop.

| Rule | In DiLoCo now |
|---|---|
| A hook may write any parameter. | Changed untrained parameters are [averaged](diloco-extra-differences.md). An outer hook that writes the local model is refused. |
| `requires_grad` is state, and an optimizer skips a frozen parameter. | The global model has the local flags. The outer momentum and weight decay used to move a frozen parameter. A job of 0.6.0 has saved only true flags, so a program value marks the states whose flags count. |
| Parameters, buffers, extra state, the optimizer's parameters and its hooks stay the same. | `LocalGuard` runs the same checks before each submission. |
| Nothing is written between loops. | Digests find writes to buffers and through `data` too. |
| A scheduler is saved. | A second `SchedulerGuard` refuses each one on the inner optimizer. |
| No step depends on a changed module attribute. | `StepTrials` observes the local model. A trial that follows its step overwrites that step's local state, so the group keeps the trial's. |
| Non-persistent buffers and extra state are equal in all groups. | They are inputs. |
| A buffer that the loop has assigned is never overwritten in place. | The local model has its own `ModelBuffers`. |
| A later stage gets the same objects. | The outer optimizer returns to the local parameters first. It used to be refused. |
| An abandoned step leaves no gradient in FSDP. | They are discarded. No test covers this for DiLoCo. |
| The warm-up check | It cannot apply, since a result depends on the group's local state. |

**Still open.** A trial compares only the fragment that is due. An assignment of the inner `lr` in only one step, against the documentation, is lost in a kill.

**Cost.** See [the local state](diloco-lost-local-state.md).

**Tests.** `test_diloco_rules.py` and `test_diloco_combinations.py`.
