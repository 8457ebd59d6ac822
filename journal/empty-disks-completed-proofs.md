# Empty disks completed proofs

The model tester `known` partitioned two of three machines and replaced them with empty ones. Both sides saved steps. With the two
machines lost instead, the job went back 39 steps and reused an epoch number.

**Cause.** "Every group is present" was a proof, and a quorum, if one disk was not empty. An empty disk also voted whenever the
members had one service address, although one address can lead to two services.

**Fix.** That rule needs fewer than `min_replicas` empty disks, and an empty disk never votes. Two exceptions remain. Before any
report knows a saved step, the job restarts under a new id. The service of a launcher that runs the whole job accepts any voter
until a standby contacts it, since no second service exists; its recoveries are as strict as any, because its log may be old.

**Cost.** Two lost disks of three need `recover --force`. No rule can avoid that: the survivor's report is the same whether or not
the other two went on without it.

**Tests.** `replacements-are-no-proof`, `empty-disks-are-no-quorum`, `force-keeps-the-steps-of-one-disk`,
`exclusive-service-accepts-empty-disks` and `standby-ends-exclusive-service` in `tests/scenarios/recovery/`.
