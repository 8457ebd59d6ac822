# The last checkpoint was unrecorded, or had two copies

**Found by.** The model testers `storage` and `service`.

**Symptom.** The next run could not change `apply_update`, or could not resume after two lost disks.

**Cause.** A stopped group was released before it had written, or left out of the writers. A
checkpoint of two writers replaced one of three. Releases also came after 60 s, or 15 s without a
service, whatever was written.

**Fix.** Stopped groups remain writers. A checkpoint with too few copies is only tried first, and
the older one stays named. Without a service, each finished group writes its own stripe.

**Not fixed.** After the first of three staggered drains, two groups train on. Their steps cannot
have three copies, unless one failure stalls such a job.

**Cost.** A disk that hangs delays a close by up to 30 minutes.

**Test.** The four scripts with `last-checkpoint` in `tests/scenarios/test_runs.py`.
