# Dropping Parquet streams hung healthy groups

**Found by.** The model tester `field` (program-2).

**Symptom.** With 64 shuffled Parquet streams, one kill made the survivors block for up to 72 s some hundred steps later, and they were restarted as hung.

**Cause.** `StreamSet` dropped its idle readers inside a load, and `datasets` sleeps for 5 s when such an iterator is finalized.

**Fix.** `StreamReader.close` hands the stream and its iterator to a thread, at an eviction, a seek, a trial's end and a close. The caller waits up to 0.5 s for that thread unless
an earlier one still runs, so an ordinary finalizer stays ordered with the next read. In one run of the reproduction, the longest stall was 1 s.

**Rejected, by analysis.** `extend_deadline` would end the kills but keep the stalls. Never evicting keeps every reader's memory, and seeks drop iterators too.
`__del__` would cover all sites, but the cycle collector may call it inside any lock.

**Test.** `tests/torch_adapter/test_stream_finalizers.py`.

**Open regression.** The model tester `tester-clients4` found that a `finally` block which closes a SQLite connection now raises, since that library checks the thread.
Only a finalizer's duration tells the two kinds apart, and that is known too late. A check for the `datasets` library would guess, and would bring the kills back for other slow finalizers.
The fix stays, since the old bug killed healthy groups and this one leaves training correct. The expected failure is `test_stream_closes_its_database_connection`.
