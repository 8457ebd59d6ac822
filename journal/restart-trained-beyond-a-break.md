# A restart trained beyond a `break` between two loops

**Found by.** The model tester `ending-check`.

**Symptom.** A program ended early after `iter_steps(5)`, and all its ranks failed after the close. The restart trained to step 10
and exited with 0. 0.4.0 restarted nothing there, and exited with 8.

**Cause.** The launcher restarts such a job once, since the program may have another Replica. The restart had lost the variables behind the `break`.

**Fix.** Setting `is_stopped`, as for `request_stop`, would prevent every restart between two stages, whose closes look the same. Only the restart shows the
difference. A close now records the Replica's index and final step in the program file. If the restart repeats that call and asks for more,
it gets `RefusedError`, and the launcher gives up. The record is dropped once the job has another step or run.

**Cost.** A program that reopens its Replica after the first loop that yields steps makes the same calls, but is unfinished. If all its ranks crash
between two Replicas, it exits with 8, as in 0.4.0, and repeating the command completes it. A first version reported that job as finished and wrote
a final export, so the launcher now does neither. If only one group crashes, that group may need a second restart.

**Open.**

| Case | Reason |
|---|---|
| The ranks fail between the `break` and the close. | The calls equal those of a crash in an evaluation between two loops, which must be restarted. |
| The restart begins with the higher final step. | The calls equal those of a program that skips its completed stage. |
| A group has several ranks and `--restart-scope rank`. | A sibling may wait in its next Replica, whose run cannot start without the refused rank. This was not attempted, and has an expected failure. |

**Tests.** `tests/launcher/test_early_close.py`, and `test_failure_after_an_early_end_trains_no_further` in `tests/launcher/test_last_checkpoint_kills.py`.

**Regression.** The model tester `restart-check` had a crashed group skip its completed stage. It healed beyond its recorded close, and was still refused.
A close that the job has passed now refuses nothing. Test: `test_close_that_the_job_has_passed_refuses_no_loop`. A refusal still counts as a restart.
