# A second evaluation was refused

**Found by.** The model tester `adapter-check`.

**Symptom.** Two `use_saved_state()` blocks that appended to one list raised an error, even after the last loop.

**Cause.** The first block's changes were hidden as if the step had made them.

**Fix.** A block continues from the previous block of its step. A nested block, or one after the loop's end, hides no
small state.

**Cost.** One more encoding of the small state per block.

**Test.** `test_evaluation_continues_from_the_previous_one` in `tests/torch_adapter/test_changes_outside_steps.py`.
