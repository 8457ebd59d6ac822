# A stream that differed after 16 items repeated or skipped samples

**Found by.** Model testers, from the documented limits of sequential sources.

**Symptom.** One group's copy of the data lacked an item. All later batches were shifted, with no error.

**Cause.** Only the first 16 items were an input of the job.

**Fix.** Every rank reads the whole source, so each contributor sends digests of the unconsumed batches up to its own. The
update has each batch's largest and smallest digest, and no member applies it if they differ. The state keeps the last
digest for a new process's first step. An update without the key leaves the state as before, so stored logs replay.

**Failed attempt.** At first, only a contributor that saw a difference raised the error. The others had applied the update,
and the next epoch adopted it after that group's restart.

**Rejected.** A digest of the whole prefix would refuse a resume after a stream has changed between two loops, which is
supported. For that reason, digests are also not compared across the start of a loop or of a framework's epoch.

A sampler with replacement is not compared. Model testers found that new weights at an epoch's start ended all groups, since
one had already begun that pass.

**Cost.** 1.5 KiB per update, and a digest of each item that a rank copies. All groups exit, also those with the right data.

**Test.** `tests/torch_adapter/test_stream_verification.py`.
