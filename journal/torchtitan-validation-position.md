# torchtitan's groups validated on different samples

**Found by.** A model tester.

**Symptom.** With `validation.steps`, a restarted group logged another validation loss than the others.

**Cause.** torchtitan's dataset continues after the previous validation, and no step saves that position.

| Option | Outcome |
|---|---|
| Read the batches of the missed validations. | Rejected by calculation. 200 validations of 1,200 batches with 8,192 tokens are 2 billion tokens per rank, and the other groups would wait for each restart. |
| Save the position. | Rejected. It has a token buffer for each rank, and a validation follows its step's save. |
| Keep the first batches in a list. | Rejected, since its memory grows with `validation.steps`. |
| Read a new copy of the unread dataset in each validation. | Chosen. |

**Cost.** A job without faults validates on other samples than torchtitan does, from its second validation on. The reference of `test_equivalence.py` therefore builds a new loader for each validation, and that test now also compares the restarted group's loss, which it had excluded.

**Tests.** That one, and `tests/torchtitan_trainer/test_validation_samples.py`.
