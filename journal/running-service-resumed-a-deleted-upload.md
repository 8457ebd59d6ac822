# A running service resumed from a deleted upload

**Found by.** A model tester of the uploads, on 0.6.0.

**Symptom.** A job stopped in order, and `serve` kept running. Another deployment continued the job from its store. When groups with empty disks returned to the first service, the job stalled with `is missing`.

**Cause.** A recovered service reads the index only after an error, so `find_sealed_head` chose the upload that it had sealed itself. The other deployment's retention had deleted it.

**Fix.** Before such a resume, the service needs an answer of the store that follows the last group's arrival and is at most 5 s old. If another term has the index, the service repeats its recovery, as a restarted one does. The cost is one read per resume.

**Not fixed.** A service that cannot reach the store still blocks a standby that can. If it reported itself as not working, all services would take over in turn during a general outage, since a standby reads no store before its takeover. The advice now says to stop that service.

**Test.** `test_service_resumes_the_upload_of_another_deployment` had an expected failure. The tester's script passes if all commands have one run id, which a resume on empty disks needs.
