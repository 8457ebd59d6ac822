# A failure in the last steps skipped batches

- **Found:** A documented limit, reproduced by the model tester `known`.
- **Symptom:** A job finished without the last batches of a group that had failed three steps before
  the end.
- **Cause:** Survivors kept their batches for the whole lookahead, so the returned ones were
  scheduled after the final step.
- **Fix:** `close_final_gaps` sorts the batches from the first row that passes over more of them
  than the minimum number of groups can still consume. That bound holds through any further
  failures. A batch whose process exited for the first time moves too, but only once: attempts
  within one step are not counted, so a bad batch would otherwise block the final step forever. A
  batch that has failed otherwise stays pending, and a requested stop is not delayed.
- **Cost:** Survivors may repeat one computation and lose their prefetches near the end of each
  `iter_steps` call. A crashing batch there may end a second process.
- **Tests:** `tests/scenarios/test_last_steps.py`, `tests/protocol/test_final_batches.py`.
