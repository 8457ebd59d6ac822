# A service restart undoes a confirmed drain

**Found by.** The model tester `closing-operator`.

**Symptom.** `drain` had exited with 0, and the service restarted before the group's processes had exited. The launchers then restarted
the group, if it was frozen or ran on several machines.

**Cause.** Only the term's memory has the confirmation, and a launcher read it from the newest status alone.

**Fix.** A launcher keeps a confirmed drain while the group is absent or silent.

**Second fix.** A launcher that got no status between the confirmation and the restart still restarted a group of several machines.
The `Release` of a commanded drain now carries the confirmation, and each rank records it in its program file. That of a member's signal
does not, since a signal to the launcher may revoke it.

**Open.** No process knows the confirmation if the ranks are also cut off, or die before they raise `MemberReleased`. The service's stored
roster was rejected as a source: it also lists the drains of a stopping launcher, whose siblings must restart, and a standby's copy may be outdated.

**Tests.** `test_confirmed_drain_outlasts_a_service_restart`, and `test_launcher_that_missed_the_confirmation_of_a_drain_exits`,
whose trigger is the open case.
