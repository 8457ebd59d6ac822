# A forced recovery on an old log stalls (open)

**Found by.** The simulator, seeds 1264083, 1274805, 1280998 and 1296563 at 65aaa27.

**Symptom.** After `recover --force`, the job stalled with `saved step S cannot be rebuilt`.

**Cause.** With `min_replicas=1`, an epoch of one group saved steps under two services in turn, and then lost its disk. The operator forced the
first service, whose log ends at a step that no group has. A learner still had the second log's last step: in memory, or in seed 1274805 as a
checkpoint. Its disk has no commit of that step, and a service reads no other service's log. All four seeds pass if the forced service gets the newer log.

**No regression.** The scripted case fails on 2bcdfd1 too. There, seed 1274805 has other message delays after 10 s, and then destroys no disk.

**Why it stays.** A recovery would have to adopt commits from another service or from a learner's memory. That changes the protocol and the evidence
for a history, and was not attempted. A second force, on the service with the newer log, resumes the scripted case.

**Test.** An expected failure in `tests/scenarios/test_outdated_service_logs.py`, whose control forces the other service.
