# A drained launcher kept its service after a stop

**Found by.** The model tester of the second batch. It was a regression of [the fix for outages](drained-launcher-stopped-its-service.md).

**Symptom.** The service's launcher was drained, one machine was lost, and all other launchers then got SIGTERM or gave up. The service's launcher never exited. In 0.6.0 it did after 60 s.

**Cause.** Any absent group counted as an outage, however long ago it was lost.

**Fix.** The service records whether the last departure was planned: a group left in order, or a launcher reported that its programs have ended. Only an unplanned one is an outage. The launcher cannot derive that from its statuses, which have only the set of all states.

**Cost.** If some machines fail and all others get SIGTERM afterwards, the service ends after 60 s, as after any stop.

**Not covered.** A restarted service knows no departure, so its launcher waits. In a crash loop, a launcher whose group has missed one of the six attempts never gives up, since the job is then below `--min-replicas` and that group fails no more. 0.6.0 does the same. Giving up after fewer failures could end a healthy launcher for other machines' faults, so this is a known issue.

**Test.** `test_drained_service_launcher_exits_after_the_other_launchers` and `test_status_tells_a_stop_from_an_outage`.
