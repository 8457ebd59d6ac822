# The restore point of step 0 was not repaired

**Found by.** The simulator, seed 1133493 at 2bcdfd1. Some chunks of that retained checkpoint kept only two copies.

**Cause.** A holder lost its disk between its acknowledgement of step 0 and the commit, which counted every holder's stripe as verified.

**Fix.** A holder that has left the epoch by then is not verified, so it copies its stripe when it returns.

**Test.** `tests/scenarios/test_first_restore_point.py`.
