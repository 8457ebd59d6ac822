# Removed groups were released during a repair

In seed 1833, a checkpoint had two copies after a shrink had released two groups.

**Cause.** The remaining groups had written it, but one then lost its disk. The release relied on that write, and removed the third copy before the repair.

**Fix.** A requested repair resets the holder limits, so the release waits until every member has synced the repaired checkpoint.

**Test.** `tests/scenarios/resize/release-waits-for-a-repair.txt`.
