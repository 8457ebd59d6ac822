# A job-wide hang in calls that hold the GIL went undetected

**Found by.** A model tester.

**Symptom.** All groups looped over native calls of 1 s, and none was restarted.

**Cause.** A leader cannot tell its own GIL hold from a pause, so it subtracted both from the busy time. The service
counted only the running hold.

**Fix.** A heartbeat reports the subtracted time. The service adds as much of it as watchdogs have confirmed, for
every limit except that of a late group. A watchdog is silent in the first 0.2 s of a hold, so many short holds are
detected later.

**Tests.** The tests with `gil_holds` in their names in `tests/scenarios/test_busy_times.py`.
