# A second Trainer trained nothing

**Found by.** The model tester `client-programs`.

**Symptom.** The second stage of a script returned the first one's weights and loss.

**Cause.** The refusal of a second `train()` or `fit()` was per instance, so a new instance resumed the finished job.

**Fix.** `FrameworkLoop` refuses a job that this process has trained to the end of a run.

**Test.** `test_second_trainer_replaces_the_model_of_the_first`.
