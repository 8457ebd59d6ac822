# A second Trainer's save_model wrote nothing

**Found by.** The model tester `frameworks-check`.

**Symptom.** A model that was converted after training did not replace the first Trainer's.

**Cause.** An instance that had not trained wrote as step 0, which the first write superseded.

**Fix.** It writes as the latest step of its process.

**Test.** `test_second_trainer_replaces_the_model_of_the_first`.
