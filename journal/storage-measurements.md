# Storage and heal figures on a loaded machine

All figures are from one 32-core AMD EPYC virtual machine with ext4 on a virtual disk, shared with
other work at a load average of 40 to 170. Run a command as `python benchmarks/COMMAND`.
`heal_time.py single` limits links with `tc` in network namespaces, by default to 100 Mbit/s for a
128 MiB state. Its ideal is `shard / (link rate - update / step time)`.

| Command | Figure | Result |
|---|---|---|
| `heal_time.py single` | Heal time over the ideal, 256 KiB gradient, 3 runs | 1.14 to 1.23 |
| `heal_time.py single --gradient-mib 18.3` | The same with a gradient of 1/7 | 0.94 to 1.06 |
| The same | Survivors' step before; during; longest stall | 2.9; 3.8; 1.9 to 2.0 s |
| The same, `--sources 8` | Heal time over the ideal | 1.19 to 1.57 |
| `heal_time.py single --sources 1 --learners 31 --compute-seconds 1 --gradient-mib 0.0625` | One stepping group heals 31, over one copy, 2 runs | 1.65 to 1.68 |
| The same, `--min-replicas 17` | The same while the job is stalled | 1.40 to 1.43 |
| `heal_transport.py heal --size-mib 1024 --sources 7` | Verified and installed copy, loopback, 4 runs | 3.2 to 4.2 GB/s |
| `heal_transport.py follow --size-mib 4 --sources 7` | New commit to verified state, 64 KiB update, p50 | 7 ms |
| The same, `--update-kib 16384` | The same for a 16 MiB update | 14 to 20 ms |
| `heal_transport.py state` | Checksum of 256 MiB, alone; beside a pure-Python thread | 10 to 18; 14 to 20 ms |
| `heal_transport.py disk --update-kib 16384 --sources 8` | Durable 6 MiB stripe, p50: new slot; reused | 5 to 6; 3 to 5 ms |
| `durability_cost.py --variants default no_writes` | Cost of durability per step, 8 groups | within a noise of 40 ms |
| The same, `--compute-seconds 0` | The same with no compute to hide it | 30 to 50 ms |
| `memory_churn.py` | Peak memory over an hour of faults, 4 groups, gradient of 1/16 | 2.4 shards, flat |
| `memory_churn.py --groups 3 --state-mib 256 --gradient-mib 36.6 --seconds 60` | Peak memory, gradient of 1/7 | 2.3 shards |
| The same, `--gradient-mib 256 --compute-seconds 2 --heal-mib-s 128` | The same, gradient as large as the state: member; learner | 4.0; 5.0 shards |
| `large_shard.py` | 4.25 GiB shard: restart and heal; cold start; export | 25; 21; 26 s |

Peak memory excludes the interpreter, the state and the trainer's gradient.
