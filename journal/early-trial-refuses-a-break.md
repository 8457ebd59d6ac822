# An early trial refuses a `break` after a save (open)

**Found by.** The model tester `tester-batch3` (its find 2). Release 0.6.0 ran the program.

**Symptom.** The evaluation after step N first assigns a tensor that no step reads. After step N + 1 the program saves inside `use_saved_state()` and breaks, and is refused.

**Cause.** Step N + 1 waits for its [early trial](kill-after-first-attribute-change.md), so the program has saved the state of step N.

| Option | Verdict |
|---|---|
| Submit the step without the refusal. | The program's file would silently be one step old. |
| No early trial in a plain loop. | Measured: the refusal moves to a `break` in step N + 2, which has the ordinary trial and passes today. A stop in step N + 1 would also block the resume again. |
| `use_saved_state()` submits the waiting step. | One rank of a group may call it alone, it misses a plain `torch.save`, and step N + 2 has the trial instead. Not built. |

The refusal stays, and its remedy works. `test_break_in_the_step_after_the_first_evaluation` is the expected failure.
