# A running service stalled on the seal of another deployment

**Found by.** The model tester `tester-batch3` (its find 5). It was a regression of [the new read of the index](running-service-resumed-a-deleted-upload.md), and lost no step.

**Symptom.** A service kept running after an orderly stop, and another deployment continued the job and stopped in order. The first groups returned with two of three disks empty, and the job stalled with `cannot start`.

**Cause.** The index had a later term, so the service did not resume from it. It repeated its recovery only if every disk was lost.

**Fix.** A seal of a later term also repeats the recovery, once the arrived groups have no quorum. The job then resumes as it does after a restart of the service. The new term exceeds the seal's, so that seal causes only one repetition.

**Test.** `test_service_resumes_the_upload_of_another_deployment` with `keeps_disk`. The tester's script passed in one run.
