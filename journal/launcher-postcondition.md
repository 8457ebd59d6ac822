# A launcher checks one postcondition before it exits

**Problem.** A launcher exited with 0 unless some branch had set an error. Model testers found nine paths that skipped the last checkpoint, upload, seal or export without setting one.

**Decision.** The service derives `Status.last_step` from the outcome: the step, a digest of its checksums, whether it has a checkpoint, and what the store lacks. It is computed at the end of an advance.
`launcher/postcondition.py` turns it into an error before every exit with 0, and into a log line after a signal. The launcher keeps the last value, since the service may exit while a program runs its code after the loop.
Without a value, a job with a store fails, and one without a store needs its own commit record to name the checkpoint.

**Options.**

- Each launcher reads the index itself. Thousands of launchers would each read an index that grows with the job, and none knows the checksums to expect.
- The service waits for a receipt from each launcher. That adds waits and a command to waive them.
- Compute the value in `create_status`. Between a stripe's report and the next advance, nothing was running and nothing was uploaded, which would have been reported as a failure.

**Wrong guess.** The first version trusted any status of the last 2.75 s. A launcher whose service had just been killed then saw a training job, and said nothing. It now waits for a status from after its groups' exit.

**Cost.** One scan of the groups per advance. The launchers get a status when the value changes, which it does not while a member is connected and no group is leaving.
A launcher that has lost its service exits up to 2.75 s later in a small job.
