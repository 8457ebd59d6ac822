# A stream that differed after 16 items repeated or skipped samples

**Found by.** Model testers, from the documented limits of sequential sources.

**Symptom.** One group's copy of the data lacked an item. All later batches were shifted, with no error.

**Cause.** Only the first 16 items were an input of the job.

**Fix.** Each contributor sends a digest of its batch in the update. Every rank reads the whole source, so one with a
later batch compares that digest before it applies the update, and raises an error. The state keeps the last digest for
a new process's first step. An update without the key leaves the state as before, so stored logs replay.

**Rejected.** A digest of the whole prefix would refuse a resume after a stream has changed between two loops, which is
supported. For that reason, digests are also not compared across the start of a loop or of a framework's epoch.

**Cost.** 384 bytes per update, and a digest of each item that a rank copies. The group that detects the difference
exits, which need not be the one with the wrong data.

**Test.** `tests/torch_adapter/test_stream_verification.py`.
