# A drained machine kept its position

**Found by.** Model testers, with pools in network namespaces. They are `pool/drained-service-machine-keeps-position` and `pool/drained-group-never-replaced`.

**Symptom.** No spare replaced a drained group whose launcher ran the service or a second group.

**Cause.** The pool frees a position when its launcher disconnects, and those launchers stayed.

**Fix.** A launcher whose groups have ended in an unfinished run leaves the pool, even if it keeps its service. After the drain of one group it drains its others, without force, so that neither the minimum nor the copies are at risk.

**Test.** `test_spare_replaces_a_drained_machine_that_keeps_its_service` and `test_spare_replaces_a_machine_after_the_drain_of_one_of_its_groups`.
