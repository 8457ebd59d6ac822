# A service restart undoes a confirmed drain

**Found by.** The model tester `closing-operator`.

**Symptom.** `drain` had exited with 0, and the service restarted before the group's processes had exited. The launchers then restarted
the group, if it was frozen or ran on several machines.

**Cause.** Only the term's memory has the confirmation, and a launcher read it from the newest status alone.

**Fix.** A launcher keeps a confirmed drain while the group is absent or silent. One that was cut off from the service between
the confirmation and the restart cannot know it.

**Test.** `test_confirmed_drain_outlasts_a_service_restart`.
