# A restarted group's preparation stopped the training groups

**Found by.** The model tester `trainer-check`.

**Symptom.** A callback entered `main_process_first` in each epoch. While a restarted group prepared its data for 70 s, no step was saved, and the others were removed as hung.

**Cause.** All blocks shared one lock, and the wait counted as computation.

**Fix.** Processes that have joined use a separate lock, under `evaluation_timeout`.

**Cost.** Their blocks may overlap with one of a starting process.

**Test.** `test_preparation_of_a_restarted_group_blocks_no_training_group`.
