# A model that was saved before a `break` was one step old

**Found by.** A model tester, in the fix of wrong-6. It was a regression from 0.6.0.

**How it showed.** A step logged a statistic of the model, so its submission waited for a [trial](stale-read-trials.md). The program then saved the model and left its loop. The file had step N - 1, and the job ended on step N.

**Cause.** `submit_gradients` returns without the update if the step must repeat. The repetition would have saved the right model, but the `break` skipped it.

**Fix.** A statistic whose reads have passed two trials no longer delays a step that only reads it periodically, so the usual program (log every 10 steps, save and leave at step 1,000) works as in 0.6.0.
For the first two such reads, a `break` after a read of the state is refused and names `derived_attributes=`. The step stays unsaved, so the repeated command writes the right file.
The reads are `use_saved_state`, `wait_for_saved_step`, `state_dict()`, pickling and `deepcopy`. The ranks of a group vote, since often only one saves.

| Rejected option, by analysis only | Reason |
|---|---|
| Submit the step when the program reads the state. | Rank 0 would wait for the commit while its siblings wait for it in the trial's collectives. A program that evaluates in every such step would never be tested. |
| Always submit, and test in two later warm-ups. | The refusal would follow the first wrong step of a restarted process. |
| Predict periodic reads, and run their trials first. | An unguarded `if step.index == 1000: break` would then leave in the warm-up, and lose the step. |

**Cost.** A value that affects only isolated steps, and only from its third such read on, is no longer refused. A restart already trusted such a value. A review found no further option: the step must either wait for its trial or be saved untested. `test_counter_with_a_threshold_that_isolated_steps_read_is_refused` is its expected failure. A periodic log costs one further computation instead of two.

**Open.** A program that copies `parameters()` itself and leaves is not refused. Without a `break`, the code after such a step still runs twice, first on step N - 1; its expected failure stays.

**Tests.** `test_break_after_a_read_of_the_previous_state_is_refused` and the two tests after it in `tests/torch_adapter/test_attribute_trials.py`.
