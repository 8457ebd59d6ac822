# A noisy program's required restart moved healthy batches

**Found by.** A model tester, on the 0.7.0 candidate. Release 0.6.0 passes.

**Symptom.** A new job with unseeded noise, five groups and `--batches-per-step 2` had batches 2 and 3 in step 1, without a fault.

**Cause.** The warm-up check makes the ranks exit with `RestartRequiredError`, and the service took that exit for a crash on the group's batch.

**Fix.** The leader ends its session with `GroupBroken`, without `has_exited`, as it tells the ranks to exit. It opens no further session, so the group cannot be admitted again before the exit.

**Other option.** The service could excuse every exit before a process's first gradient, but a batch that crashes the first computation would then never be quarantined.

**Cost.** The launcher still counts this restart toward `--max-restarts`.

**Test.** `tests/launcher/test_noisy_start.py`.
