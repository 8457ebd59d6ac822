# Momentum from 0 ended the job without naming a remedy

**Found by.** The model tester `adapter-programs`.

**Symptom.** A loop raised SGD's `momentum` from 0. All members raised "has another layout", and no document listed that refusal.

**Cause.** The state's layout is fixed by a trial step with the constructor's options, which had no momentum buffer.

**Change.** It is still refused, and no wrong step is saved. The error and the manual now name the form that equals a plain loop.
Reserving the buffer for every SGD would double its state, and change the layout of stored jobs.

**Test.** `tests/torch_adapter/test_late_optimizer_options.py`.
