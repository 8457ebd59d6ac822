# Congestion removes healthy groups, and a long copy delays a step

**Found by.** A model developer, in the reference deployment.

**Symptom.** Without the socket option of Linux 6.15, saturated links remove healthy groups. A step can follow a 40
s copy after more than 60 s.

**Cause.** A connection in a retransmission backoff of several seconds is as silent as a failed link. A job below
its minimum can compute only after the copy.

**Fix.** None. No defect was found by reading the code, and neither case was run again on real links. The link
timeout already doubles after a useless removal, and P2 requires the wait for the copy.

**Tests.** The expected failures in `tests/scenarios/test_congestion.py`, which model the silence and the copy.
