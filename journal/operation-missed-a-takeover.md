# A waiting `resize` or `rollback` misses a takeover

**Found by.** The model tester `closing-operator`.

**Symptom.** The service's machine froze or dropped all packets. A standby saved steps after 3 s, but never got the request, and the
command exited with 7 after its whole `--timeout`.

**Cause.** `execute_operation` repeated a request only after an error of its connection, on which it sent nothing more.

**Fix.** It also repeats the request once the status, which it polls for progress, has a higher term.

**Remainder.** The model tester `takeover-check` measured about 10 s until the repetition, which the lost address's timeouts take. A launcher that
is added in that time exits with 2, as if it had preceded the command. The expected failure is in `tests/scenarios/test_repeated_resize.py`.
It passes with `GROWTH_WAIT_SECONDS = 15`, which delays the error for a wrong `--group` by 11 s and was not tried on real processes.

**Test.** `test_resize_is_repeated_to_the_successor_of_a_frozen_service`.
