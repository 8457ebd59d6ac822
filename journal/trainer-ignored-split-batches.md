# The Trainer ignored split_batches

**Found by.** A model tester, as a lead.

**Symptom.** With `accelerator_config={"split_batches": True}`, two groups trained on twice the requested samples per step, in half as many steps.

**Cause.** The option makes the batch size that of all processes. Each group is a process of its own to Accelerate, and loads whole batches.

**Fix.** `train()` refuses it with several contributors, as the `Accelerator` does. With one it has no effect.

**Cost.** Such a script must omit the option. Its job then continues with the same batches.

**Test.** `test_split_batches_is_refused_with_several_contributors`, `test_one_contributor_trains_with_split_batches`.
