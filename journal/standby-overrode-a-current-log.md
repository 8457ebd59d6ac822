# A standby resumes from old disks beside a service with the current log

**Found by.** The model tester `closing-operator`.

**Symptom.** All groups started on old copies of their disks, and the service stalled as it must. Two seconds later a launcher's
standby took over. The saved step fell from 96 to 39 under the same job id, without a force.

**Cause.** Groups vote whenever the service is not working. The standby rehearsed the recovery on the votes and its own log alone.

**Fix.** A service that is not working adds its history key and saved step to `ServiceInfo`. A standby that has heard them takes no
term unless a commit or an acknowledgement reaches that step. It forgets them once a service works. `recover --take-over` is unchanged.
A standby that never reaches the service falls under [the remaining loss](old-disk-completed-proofs.md).

**Second fix.** The model tester `takeover-check` found that an acknowledgement from before a rollback counted, and that a standby did not
announce its own log. The advice also named a force, although `--take-over` alone abandons the steps. It now says so.
The model tester `stop-check` then found that a standby which a backup's restore had omitted blocked all takeovers. It now stops announcing
its log once a recovered service works. The model tester `fifth-record` showed that a service with an empty directory passed for one in
its first 2 s, after which a takeover on old disks lost 34 saved steps. The service must now also name the job.

**Tests.** `tests/scenarios/test_standby_progress.py`.
