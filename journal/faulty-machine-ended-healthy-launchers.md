# One machine's failures ended the launchers of healthy machines

**Found by.** Model testers, with pools in network namespaces. They are `pool/faulty-machine-ends-healthy-launchers` and `pool/cut-off-launcher-exits`.

**Symptom.** A launcher exited with code 8 after six crashes of its sibling in a stalled job, or after six refusals as a duplicate while it could reach only the standbys.

**Cause.** Every restart counted toward the crash loop and `--max-restarts`, whoever had caused it.

**Fix.** In a pool, the limits count only the failures that began on the launcher's machine, and no refusal as a duplicate. A hang counts unless another group is connected. The siblings' failures count once no group has been connected for 60 s, so a program that fails on one rank of every group still ends the launchers.

Ignoring all failures while the status is outdated was rejected: launchers with a broken program would never exit once the service's launcher had given up. A rank that crashes by itself because its sibling has died, as in a collective of `torch.distributed`, still counts if its launcher sees that exit first.

**Test.** `test_pool_launcher_gives_up_only_after_failures_of_its_own_machine` and `test_healthy_launcher_outlasts_the_crashes_of_its_sibling`.
