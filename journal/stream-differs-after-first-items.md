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
supported.

**Resumes under a framework and at the start of a later loop** were not compared at first, since the program may have changed its
source there. Now a `SourceMonitor` hashes the pickled source around each load and at the start of each loop and epoch, until the
process contributes. If only the loader has changed it, a different batch can only come from different data, and is refused.

The model tester `hook-check` found that this refused a program that rewrites its stream's file for each epoch. A difference is now also
accepted if the first 16 items have changed since the loader was created. A rewrite that keeps those needs `override_inputs`.

**Open.** The data and the program both change the source, or it cannot be pickled in 3 s. The configuration that read the saved batch is
then gone. These were rejected:

| Option | Problem |
|---|---|
| Keep the record of epoch 0, or compare within one epoch | Data without a length has one epoch, so a curriculum in `on_step_end` would be refused at each resume. |
| Read the saved batch when the earlier loop ends | No later loop may follow, so a rerun of a finished job would read the whole stream before it exits. |
| Read it from a copy of the source | A shallow copy shares open files with the running iteration, and a deep one loads memory maps. |

A sampler with replacement is not compared. Model testers found that new weights at an epoch's start ended all groups, since
one had already begun that pass.

**Cost.** 1.5 KiB per update, and a digest of each item that a rank copies. All groups exit, also those with the right data.

**Test.** `tests/torch_adapter/test_stream_verification.py`, with an expected failure, and `tests/frameworks/test_stream_resumes.py`.

**Later decision, which closes the open case and its expected failure.** The saved batch is now always compared, unless the source declares `is_mutable = True`. That replaces the `SourceMonitor` and the test of the first 16 items.
