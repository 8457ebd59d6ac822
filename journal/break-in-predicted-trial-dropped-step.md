# A `break` in a predicted trial dropped the last step

**Found by.** The model tester `tester-checks` (its find 5). It is a regression from 0.6.0.

**Symptom.** `forward` kept a running mean in an attribute, and the loop had `if step.index >= 20: break` after its submission. The job ended on step 19.

**Cause.** A predicted [trial](stale-read-trials.md) precedes its step as a warm-up with the same index, so the program left before the real step.

**Fix.** The trial keeps a copy of its submission, and a `break` submits that. A trial has the step's batch and the attributes of a restarted process, so for a statistic or a cache it has the step's gradient.
The copy is not used, and a warning names the remedy, if it may differ from the step's or contradict what the program has saved:

| Case | Reason |
|---|---|
| The program has read `step.is_warmup` before the submission. | It may have skipped a change of `state=` or of a learning rate. Comparing the previous step with its trial would miss a periodic change. |
| The trial has read an attribute that has passed no trial, or the process has missed a change. | Its initial value may give a wrong gradient. |
| The program has read the state after the submission. | Its file has the previous step, as the job then does. |
| The group has several ranks. | An exception also releases the iterator. The failing rank would wait for its siblings in a vote, instead of reporting that exception. |
| `accumulate=True`, DiLoCo | The core lacks the trial's batches, or the local state is discarded. |

No option that deletes code survived the analysis:

| Option | Reason against it |
|---|---|
| Delete the predictions, so that each trial follows its step. | The code after every submission would run twice without `is_warmup`, first on the previous step's model. |
| The same, with an `is_warmup` that flips at the submission. | A program that reads the flag at the top of its loop would evaluate only the previous step's model. |
| Trust a statistic after two trials. | A counter with a threshold, or a running mean that is first used in step 100, would be admitted. |
| Submit each step at once, and test it in two warm-ups with the previous index. | It triples the computation, and the refusal follows a restarted process's first wrong step. Frameworks would still need the held submission. |
| Refuse the `break`. | It would also hit a correct `break` on a time limit. |

**Cost.** Such a trial copies its gradient. If an attribute that has passed its trials first affects the gradient in the very step of the `break`, that step has the gradient of a restarted process. Before, it was dropped.

**Corpus.** The 94 programs of the [corpus](corpus-of-module-attributes.md) without Lightning ran on a real job of one group, once with an unguarded `break` at index 12, and once with a stop after step 6.
71 correct ones saved step 12 with the plain loop's weights in both runs. BigBird, quantization-aware training and the counter with a threshold behave as recorded there. The other 20 wrong ones are refused, or need the restart of the warm-up check.

**Open.** The cases of the first table (`test_break_at_an_index_saves_a_step_that_reads_is_warmup`).

**Tests.** `test_break_at_an_index_saves_that_step` and the three tests after it in `tests/torch_adapter/test_attribute_trials.py`.
