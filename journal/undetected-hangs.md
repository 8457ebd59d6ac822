# Three kinds of hang went undetected

**Found by.** The model tester `service`.

**Symptom.** No step in 150 s when the contributors' disks hung beside healthy spares, when `compute_summand` hung
everywhere, or when a thread held the GIL now and then during a hang.

**Cause.** The acknowledgements of spares counted for nothing. Only the training thread counted as busy. A GIL hold
restarted the busy time.

**Fix.** Once `min_replicas` groups have acknowledged, the rest block the step. A running `compute_summand` is busy
time. A GIL hold or a pause is subtracted from that time.

**Test.** `tests/scenarios/test_hang_limits.py`, and `test_hang_of_every_group_in_compute_summand_is_detected`.
