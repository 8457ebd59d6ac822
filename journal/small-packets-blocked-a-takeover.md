# A service that received only small packets blocked a takeover

The model tester `history-check` dropped packets above 600 bytes on the service's machine. No step was saved for 100 s.

**Cause.** A leader took a welcome and pings for a working service. The message that denies it follows the report, which never arrived.

**Fix.** A leader votes once its report has had no answer for 10 s, across sessions of one term. Votes bind nobody, so safety does not depend on that time.

**Test.** `tests/scenarios/recovery/takeover-from-a-service-without-reports.txt`.
