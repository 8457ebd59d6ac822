# Lightning forgot the inputs of its decisions

**Found by.** The model tester `frameworks`.

**Symptom.** A resume dropped an early stop that waited for `min_epochs`, and crashed a plateau scheduler in every run. The 218th checkpoint of `save_top_k=-1` crashed all groups.

**Cause.** `should_stop` and `callback_metrics` were not saved, while the whole list of checkpoints was.

**Fix.** Both are saved, but not the stop of a time limit, which ends only one run. A list of over 32 checkpoints is read from the files' records.

**Cost.** Only 64 callback metrics are saved, the monitored ones first.

**Test.** `test_pending_early_stop_survives_a_kill`, `test_monitored_metric_survives_a_kill`, `test_list_of_all_checkpoints_may_exceed_the_state`.
