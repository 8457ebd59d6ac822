# Open faults in hang detection, link selection and admission

**Found by.** The model tester `progress-check`. The README's known issues describe each symptom.

| Symptom | Cause |
|---|---|
| A slow update removes healthy groups, and after one hang quarantines a good batch. | `_is_late` compares a busy time that includes the update with a computation time that does not. |
| A slow first computation is killed in a job at its minimum. | The group gets no warm-up, so the progress timeout applies. |
| A job-wide hang in calls that hold the GIL is not detected. | Each hold is subtracted from the busy time, like a pause. |
| A connected majority stalls. | The greedy selection starts with a partly connected group of the minority. |
| A drained hung group never exits. | Its state is `draining`, and its launcher waits for `hung`. |
| A learner behind a slow link is not admitted. | The length of a hold covers the replay of an update, but not its fetch. |
| A continuing job warms up on a skipped batch. | A batch position counts earlier skips as consumed. |

**Failed attempt.** Giving `hung` precedence over `draining` ended the hung group. It also killed a
late group that had recovered after its drain and spent 40 s in a `finally` block, which may save a
model.

**Tests.** The expected failures in `tests/scenarios/test_known_progress_faults.py`.
