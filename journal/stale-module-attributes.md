# A changed attribute, mode, counter or generator was lost in a fault (wrong-6, K9, K10, K60 to K65, K132)

**Found by.** Model testers.

**How it showed.** After `eval()` in one step, a resume trained in train mode. An aborted step advanced a counter twice. A restarted group repeated its noise. With `torch.use_deterministic_algorithms`, the trial raised, and that disabled the check.

**Cause.** The check acted only after a restart, with a record of 1 KiB of values. Whatever that record could not hold was admitted.

**Fix.** The process that has the changed value now tests it, in the step that reads it; see `stale-read-trials.md`. The warm-up check also runs before step 1 of a new job, which covers the program's own counters and generators. The old trials and their record of values are deleted.

**Cost.** Two warm-ups per job. See `stale-read-trials.md` for the cost per step. A noisy program's one restart moves to the start.

**Open.** A variable outside the model that skips warm-ups (`aborted-step-advances-counter-twice --state=guarded`) gives the same observations as a correct program. So does a counter before its threshold.

**Test.** `test_attribute_admissions.py`, `test_attribute_trials.py` and `test_attribute_jobs.py` in `tests/torch_adapter`, `tests/frameworks/test_undeclared_state.py`, and the two `test_new_job_*` of `tests/member/test_warmup_check.py`.

**The check of a new job needed four further changes.** The two-line prototype had these faults:

| Fault | Change |
|---|---|
| The exit of a noisy process made its batch a suspect, so its restart got another warm-up batch, could not compare, and restarted again. | Every rank stores the inputs, and the next process repeats the batch too. That also gives all ranks one `contributor_count`. |
| With a fixed global batch, a crash on batch 0 killed every warm-up before any batch was blamed. The job restarted forever. | In step 1, the check computes the batch with which the step itself would begin. |
| A spare was checked at its promotion, which delayed it, and made an Accelerate script leave its loop in a warm-up. | Only a contributor of step 1 runs this check. |
| A framework began epoch 0 three times, and an Accelerate script ran its code after the epoch without a step. | The framework restarts step 1, as for an audit. |

**Port.** `review/deterministic-mode-disables-trials` requires its first run to succeed, which is now refused in step 4. The port accepts a refusal that names `model.mask` there, and a `ConfigurationError` at the resume.

**False refusals that the existing tests found.** `save_pretrained` assigns metadata in the configuration of the writing group only, so those keys are ignored. A step of weight zero counted as missed.
