# `drain` fails in a service restart, although the group leaves

**Found by.** The model tester `closing-operator`.

**Symptom.** The command exited with 3 as soon as the service restarted. The new term then completed the drain.

**Cause.** It sent one request on one connection.

**Fix.** After a lost connection it waits for the recovery. It succeeds if the status lists the group as drained, and otherwise
repeats the request once the group is connected. The retry of `resize` does not fit, since the service refuses the drain of a group
that has not reconnected or has already left.

**Second fix.** The model tester `takeover-check` found that the command could then exit with 0 while launchers restarted the group: a term
confirmed only a drain whose command was connected to it. It now also confirms one that the group repeats. The command missed the takeover
from a frozen service too, and now shares that check with `resize`. If a service that the command cannot reach completes the drain,
the command still times out, and says that this may have happened.

**Tests.** `tests/scenarios/test_repeated_drains.py`, and the last two of `tests/launcher/test_busy_drains.py`.
