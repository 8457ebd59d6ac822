# A removed group's older state restores no step (open)

Seed 1009951 lost all three holders of a checkpoint during a shrink, which exceeds P7. The job stalled, although a removed group was still running with
an earlier step in memory. Such a group replays no updates, so it cannot serve the saved step. No fix was tried.

**Test.** An expected failure in `tests/scenarios/test_required_stalls.py`.
