# A resume started without a slightly late group

The model tester `tester-operator3` delayed one group by 2 s in the resume of a stopped DiLoCo job. The others trained without it, so it dropped its stored local weights, and the result differed from an uninterrupted run.
It is also the likely cause of the upgraded Lightning job that once ended with other weights.

A new job's first epoch waits 3 s for a group that has reported, and any other stalled job only 0.25 s. A job that has stopped in order now waits like a new one. A recovery from a fault does not, since its wait is part of an outage.
The cost is up to 3 s at a resume or a stage's start, and only while a group is late. A later group still misses steps (expected failure), since an unbounded wait would let one machine stall every resume.
That wait was tried in the simulator. A group that was 8 s late then missed no step. But with a group that reports and never becomes ready, the job saved no step in 70 s instead of 618, which breaks P5.
The service cannot tell the two apart before the first is ready, so any finite wait only moves the limit. `--min-replicas` already selects the unbounded one.

Test: `tests/scenarios/test_resumed_start.py`.
