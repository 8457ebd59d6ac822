# The eviction of one launcher ended the others of its group

**Found by.** The model tester `launcher`.

**Symptom.** A launcher exited with 0 from an unfinished job, so the replacement of its peer waited
forever.

**Cause.** Exit code 0 of the ranks was final unless the rendezvous had reported the stop, which
needs the service and the group scope.

**Fix.** For a group that spans launchers, it is final only if the service confirms a close or a
drain that no launcher requested. A leader also remembers a drain across sessions, so its close does
not count toward a stop.

**Cost.** Such a group is restarted if it leaves during an outage.

**Test.** `test_launcher_waits_for_a_peer_that_was_evicted_during_an_outage`.
