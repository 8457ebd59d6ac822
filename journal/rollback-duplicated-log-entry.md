# A rollback duplicated an entry of the Trainer's log history

**Found by.** The model tester `tester-clients4`. It was a regression of 2bfc3042.

**Symptom.** After a rollback and a later kill, `log_history` had the entry of the rollback's step twice.

**Cause.** That step is valid under both job ids. One process wrote its entry under each, and `read_entries` numbers equal entries of one file as distinct.

**Fix.** It numbers them for each job id. The tester's script then showed each entry once.

**Test.** `test_entry_that_one_process_repeats_after_a_rollback_is_read_once`.
