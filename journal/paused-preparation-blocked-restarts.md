# A group that was paused in its data preparation blocked restarts

**Found by.** The model tester `frameworks-check`.

**Symptom.** Two healthy groups of three made no step.

**Cause.** The lock of `prepare_data` and `main_process_first` had no timeout, also once the data was prepared.

**Fix.** The holder renews the lock each second, and it expires after 30 s. A block that no process has completed takes a second lock without a timeout, since its files may be incomplete.

**Cost.** A paused holder delays a start by 30 s per block, and in a block's first execution until it continues or exits.

**Test.** `test_paused_holder_times_out_only_once_the_data_is_prepared`.
