# `on_saved` could change a gradient that was already submitted

**Found by.** The model tester `core-record`.

**Symptom.** A program whose `on_saved` validated with the loop's gradient array saved the validation gradient.

**Cause.** `submit_gradients` waited for the previous step, which runs the callback, before it copied its argument.

**Fix.** With a callback, the tensors are first handed over like partial gradients.

**Cost.** One more copy, only if the previous step is still unsaved.

**Test.** `tests/member/test_program_calls.py`.
