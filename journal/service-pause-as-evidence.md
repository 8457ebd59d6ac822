# A pause of the service removed healthy groups, or hid a dead one

**Found by.** The model tester `scale`.

**Symptom.** After a 45 s freeze, up to 32 of 32 groups were removed as hung. With a 0.5 s pause in every 2 s, a
frozen group was never removed.

**Cause.** Each pause reset when a group was last heard. The distance from there to its last heartbeat was read as a
GIL hold, and all earlier silence was erased.

**Fix.** A GIL hold is measured by the watchdog's messages alone. A pause shifts each timer, and only a group that
has sent a heartbeat since the previous pause gets new time to reconnect.

**Test.** The two tests of pauses in `tests/scenarios/test_hang_limits.py`.
