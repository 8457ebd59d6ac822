# Framework jobs trained on incomplete data

**Found by.** The model testers `frameworks` and `reports`.

**Symptom.** Groups read a file that another's `prepare_data` was still filling. A new `accumulate_grad_batches` dropped samples.

**Cause.** Every group is local rank 0, with no barrier. The loader keeps the accumulation that it began with.

**Fix.** `prepare_data` and Accelerate's `main_process_first` hold a lock in the data directory. A change of the accumulation is refused.

**Cost.** Groups prepare in turn.

**Test.** `test_groups_prepare_data_in_turn`, `test_change_of_the_accumulation_is_refused`.

The model tester `client-programs` found the same in `TrainingArguments.main_process_first`. Scripts call it before they create a Trainer, so the import of
`epochfence.transformers` wraps it, and those of `PartialState`, in the same lock (`test_groups_run_main_process_first_in_turn`).

## Another group ran Accelerate's block before the main process

**Found by.** A model tester's lead.

**Symptom.** Once the loop had begun, a group read a file in `main_process_first` before the main process had written it there.

**Cause.** The block only took a lock. That suffices before the loop, where each group is the main process.

**Fix.** The others wait at a barrier that the main process reaches after its block, as in Accelerate itself.

**Cost.** That of `wait_for_everyone()`.

**Test.** `test_main_process_runs_its_block_first`.
