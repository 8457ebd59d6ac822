# An epoch that the job never started froze its pool

**Found by.** A model tester, with pools in network namespaces.

**Symptom.** A job at its minimum lost a machine, and waited for good beside a spare.

**Cause.** A stalled service decides nothing if a machine has recorded a newer epoch, since that service may be superseded. Two kinds of epochs looked newer. One was that of an earlier job's directory, even on an absent machine. The other had the generation of a force that a restart then cancelled. Both spread, since a training service sends the newest known epoch, and its machines record that.

**Fix.** A recovered service ignores the epochs of another job's machines. No machine records an epoch while a force has not started one. The fence keeps the force's generation, so that machines of the abandoned history obey. Both reproductions resume within 5 s (one run each).

**Open.** A record that release 0.6.0 has written in this way still blocks the pool, and by the code so does a record that is newer than a restored backup. A stalled service could keep the fence of its last step. That was rejected untried: a superseded service would then move the machines of a running job, and a restart in the stall would lose that fence. Deleting `machine/` on all stopped machines worked in one run, under the job's old id.

**Test.** In `tests/pool/test_idle_spares.py`, `test_epoch_of_another_job_does_not_block_a_replacement` and `test_cancelled_force_does_not_block_a_replacement`. The second first passed without the fix, since it restarted all machines: only a continuing member records the force's generation. `test_record_of_an_epoch_that_never_started_does_not_block_a_replacement` is an expected failure.
