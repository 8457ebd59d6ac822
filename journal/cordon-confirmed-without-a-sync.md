# A cordon was confirmed without a sync

**Found by.** A model tester, with a pool in network namespaces and an ext4 image that returned EIO.

**Symptom.** `cordon` exited with 0, and the machine was a spare again after its reboot.

**Cause.** A launcher whose disk fails still obeys the pool, and reports the record that it could not write. The command compared only that record.

**Fix.** The report has `write_error`. While it is set, `cordon` and `uncordon` fail, and say that the change lasts only until the launcher restarts. The machine still leaves the job. Reporting the old record instead was rejected untried: the pool would treat the machine as still leaving, and its position would stay vacant for 40 s.

The same comparison confirmed a cordon that another command had lifted before its sync, and checked only the first of several machines for `uncordon`. Both now fail too.

**Test.** `tests/pool/test_cordon_results.py`.
