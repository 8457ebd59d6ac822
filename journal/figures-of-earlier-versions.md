# Figures of earlier versions

The manual's [performance page](../docs/performance.md) mixed figures of the current code with figures of 0.2.0 to 0.5.0, so a reader could not tell
which ones still held. It now has only figures of the current code. This entry keeps the others as they were published, since they show what
each redesign gained, and since some experiments, such as the reference deployment, are expensive to repeat.

Columns named "Now", and rows marked "this version", were measured during the development of 0.6.0. All other figures are from 0.5.0 or earlier.
Figures are medians (ranges) on a virtual machine with 32 AMD EPYC cores, Python 3.11 and torch 2.13, unless stated otherwise. The earlier PyTorch
step times were measured without the checksum of the optimizer's state after each computation, which matters most for small batches and sparse tables.

## Full size

With `full_size.py` at 2.5 GB, 0.5.0 took 1.22 to 2.05 times DDP's step, and 3.5 to 4.1 shards of memory.

## Step time against DDP

8 groups train with AdamW, each in a network namespace behind its own rate-limited link.
`DistributedDataParallel` uses Gloo and 2 MiB buckets, and neither verifies nor stores its steps.
The first two rows are encrypted, time 3 steps per run, and ran beside each other and a compressed job.
The others time 4 steps, without encryption.

| Model | Link, Mbit/s | Runs | DDP, s | epochfence, s | Over DDP | Target |
|---|---|---|---|---|---|---|
| Simulated layers, 17M bfloat16 parameters | 400 | 2 | 2.24, 2.23 | 2.20, 2.25 | 0.982, 1.012 | 1.02: met |
| The same in float32 | 800 | 2 | 2.27, 2.29 | 2.25, 2.26 | 0.991, 0.986 | 1.02: met |
| bfloat16, busy host † | 400 | 3 | 2.28 (2.24-2.47) | 2.24 (2.20-2.33) | 0.980 (0.910-1.025) | 1.02: **missed** in one |
| 134M bfloat16 parameters, busy host | 5,000 | 1 | 2.63 | 2.41 | 0.919 | 1.05: met |
| The same † | 5,000 | 2 | 3.15, 3.85 | 3.30, 3.12 | 1.048, 0.811 | 1.05: met |
| A real transformer, 4.8M float32 parameters | 400 | 2 | 2.02, 2.39 | 2.03, 1.96 | 1.001, 0.821 | None |
| The same, 6 steps † | 400 | 3 | 3.71 (3.48-3.98) | 3.39 (3.36-3.63) | 0.974 (0.846-0.977) | None |

† Other tenants contended for the virtual machine's cores. A third run with 134M parameters timed out.

The transformer is `transformer_versus_ddp.py --steps 4`, which computes on one core per group; its
validation loss equals DDP's to six digits. The other rows are from a script outside this repository,
whose 24 layers take 2 s in all. They sleep, or run Python code on a *busy host*; gradients, optimizer
and network are real.

Both programs create the default `AdamW`. The adapter [steps it in one pass](../docs/pytorch.md#determinism) on up to
8 threads, while DDP's has one thread. That pays for the checksums: with torch's step, single runs gave 0.99 in
bfloat16, 1.06 in float32 and 1.12 with 134M parameters. Other optimizers and `fused=True` were not measured.

## Encryption

Three alternating runs with a token, with and without `EPOCHFENCE_ENCRYPTION=off`, which keeps the handshake.
They had AES-GCM in Python, which cost more than today's native cipher. Step times are over one run of DDP, with
the simulated layers above; the first three jobs ran at the same time.

| Figure | Off | On | Target |
|---|---|---|---|
| Step over DDP's, bfloat16 | 0.988 (0.980-0.989) | 0.991 (0.989-0.999) | 1.02: met |
| float32 | 0.981 (0.977-0.986) | 0.980 (0.977-0.985) | 1.02: met |
| bfloat16, busy host | 0.993 (0.988-0.994) | 0.996 (0.994-1.001) | 1.02: met |
| 134M parameters, busy host, 5,000 Mbit/s | 0.877 (0.876-0.880) | 0.905 (0.897-0.911) | 1.05: met |
| `control_plane.py rounds:256x8`, p99, ms | 27 (26-40) | 34 (34-36) | 30: **missed** |
| `control_plane.py restart_service:2048x1`, seconds to a saved step | 2.9 (1.9-3.1) | 3.1 (3.1-3.6) | 2: **missed** |

The last two rows have `EPOCHFENCE_TOKEN` set and `--seconds 3 --heal-seconds 12 --downtime-seconds 3 --check none`.
No restart removed a group or aborted a transfer. A handshake takes up to 0.2 ms of the service's one core, and
each member's launcher needs several more.

Before the changes for [many groups](../docs/performance.md#many-groups), a restart with encryption on idle 8-core machines, `--heal-seconds 40` and cached bytecode took:

| `restart_service` | Machines | Runs | Seconds to a saved step (target 2) |
|---|---|---|---|
| 256 x 8 | 1 | 6 | 1.26 (0.95-1.39): met |
| 2,048 x 1 | 1 | 8 | 3.2 (1.9-5.7): **missed**. Two more runs did not end within 90 s |
| 2,048 x 1 | 1 for the service and 3 for members, behind tunnels | 5 | 4.4 (3.4-4.6): **missed** |

The completed runs had no epoch change or removal. With `--heal-seconds 12`, the kill comes sooner after the
learner's removal, and 2,048 groups overload one such machine: four of six runs did not end within 90 s, and the
others resumed in 11 and 13 s. **One of them removed 273 healthy groups.** Its likely cause, a grace period that
ended too soon, is fixed, but these runs were not repeated.

## Gradient compression

[Compressed](../docs/compression.md) steps of the 17M-parameter bfloat16 model with simulated layers. Eight groups
share an 8-core machine, in three runs with encryption and three without. The 30 groups have a 2-core
machine each, behind tunnels, without encryption. Machines differ in speed by up to a factor of 2.

| Groups | Link, Mbit/s | Setting | Pairs of runs | DDP, s | epochfence, s | Over DDP | Target |
|---|---|---|---|---|---|---|---|
| 8 | 90 | `int4` | 6 | 6.15-6.18 | 2.32-2.38 | 0.377-0.385 | 0.42: met |
| 8 | 45 | `int2` | 6 | 11.43-11.49 | 2.32-2.38 | 0.202-0.207 | 0.24: met |
| 30 | 100 | `int4` | 2 | 7.09, 7.32 | 2.42, 2.37 | 0.342, 0.324 | 0.42: met |
| 30 | 50 | `int2` | 1 | 12.47 | 2.47 | 0.198 | 0.24: met |

Another job may have overlapped the last DDP run. Against the link's own limit of 11.0 s, the ratio is 0.22.

`time_to_loss.py --seeds SEED --methods METHOD` trains a 1.8M-parameter transformer with 8 groups on one machine.
A 16-bit all-reduce takes 4 backward passes. The goal is the validation loss of fault-free DDP with a bfloat16
all-reduce. Each cell has seeds 0, 1 and 2, with one run each. Times are end to end from the first step, each against
DDP on the same machine.

- 4 cores per group: `--steps 260 --max-step-ratio 1.15` (2.1M tokens), 106 to 108 Mbit/s, with encryption.
- 1 core per group, shared with the network stack and the service: `--steps 500` (4.1M tokens), 66 to 84 Mbit/s,
  without encryption, and with twice the current minimum block size.

| Method | Cores per group | Faults | Tokens over DDP's | DDP, s | Time, s | Speedup |
|---|---|---|---|---|---|---|
| `int4` | 4 | A kill every 30 steps | 0.97, 0.97, 0.97 (target 1.05: met) | 166, 166, 164 | 84, 84, 79 | 1.96, 1.98, 2.08 (target 2: **missed** in two) |
| `int4` | 1 | The same | 0.99, 0.98, 1.00 (target 1.05: met) | 410, 454, 434 | 276, 272, 265 | 1.49, 1.67, 1.64 (target 2: **missed**) |
| `int2` | 1 | The same | 1.06, 1.00, 1.02 | 385, 463, 464 | 226, 233, 263 | 1.71, 1.99, 1.76 |
| torch's PowerSGD hook, rank 16, untuned | 1 | None | over 1.28, 1.26, over 1.28 | 480, 487, 395 | over 420, 402, over 371 | under 1.14, 1.21, under 1.06 |

A killed member's replacement has already imported torch, and keeps its disk.

The next figures add `--gradient-compression int4` to the commands of [steps and faults](#steps-and-faults), and to
`heal_time.py single --gradient-mib 4.86 --sources 8` on three 8-core machines.

| Figure | `int4` | Target |
|---|---|---|
| Stall, 15 kills | 0.019 s (0.009-0.040) | 0.1 s: met |
| Stall, 6 freezes | 0.87 s (0.83-0.95) | 1.2 s: met |
| Fault-free step on loopback | 251-259 ms; 252-257 ms without compression | |
| Heal time over the ideal | 1.07, 1.12, 1.21, with stalls of 0.08 to 0.28 s | 1.15: **missed** in one |

## Sparse gradients

`sparse_versus_ddp.py --steps 60 --runs 3` trains a table of width 32 with sparse Adagrad, in 3 groups over
loopback. The roofline is the time of a step's checksums: of the whole state, and of the table again after the
computation. **With a million rows, the target of 1.5 rooflines is missed.**

| `--rows` | `--batch-size` | `--cores-per-group` | Checksums, ms | DDP, ms | epochfence, ms | Rooflines | Written per member and step, MiB |
|---|---|---|---|---|---|---|---|
| 1,000,000 | 1,024 | 1 | 25 (21–34) | 10 (6–11) | 46 (40–51) | 1.8 (1.2–2.4) | 0.7 |
| 1,000,000 | 4,096 | 2 | 18 (18–20) | 17 (15–18) | 44 (41–47) | 2.3 (2.2–2.5) | 1.8 |
| 4,000,000, one run of 30 steps at a load average of 40 to 80 | 1,024 | 1 | 124 | 23 | 157 | 1.3 | 0.7 |

The remainder is a fixed cost: at that load, a step with 10,000 rows takes 28 ms, and DDP's 17 ms. With torch's SGD, Adagrad or
SparseAdam and no step hook, a save copies only the changed rows. Otherwise it copies each chunk that has one.

## Steps and faults

`peer_workload.py --cases CASE` runs 8 groups of 1 member over loopback, with 256 MiB of state, a
16 MiB gradient and 200 ms of computation, and checks every history. A *stall* is the longest interval
between saved steps around a fault and its rejoin, less one normal step. Faults are spread evenly over
the phases of a step. Copies are limited to take 10 s, except in `first_heal`.

torchft 0.2.0 ran the same work in separate runs on the same machine type, with its best settings
found: a 1 s heartbeat timeout, 2 s collective timeout, 60 s join timeout and 10 ms quorum tick. It
neither verifies nor stores its steps.

| Figure | Case | epochfence | torchft | Target |
|---|---|---|---|---|
| Stall, member killed † | `kill --faults 4 --equal-gradients` | 0.024 s (0.012-0.091) | | 0.1 s: met |
| The same if the gradient depends on the group † | `kill --faults 5` | 0.22 s for the first, and 0.010-0.058 s for later ones | 1.5 s (0.8-2.3) | 0.1 s: **missed** once |
| The same, 3 s of computation, 8 kills | `kill_long_compute` | 0.025 s (0.018-0.034) | | 0.1 s: met |
| Stall, member frozen † | `freeze --faults 4` | 0.90 s (0.86-1.03) | 2.3 s | 1.2 s: met |
| The same, 3 s of computation, 8 freezes | `freeze_long_compute` | 0.82 s (0.06-0.98) | | 1.2 s: met |
| Stall, training loop hung † | `hang --faults 1` | 2.61 s | | 3 s: met |
| Stall, 3 joins | `join` | 0.026 s (0.010-0.034) | 10.1 s | 0.1 s: met |
| Stall, source killed in a copy | `kill_source --faults 1` | 0.025 s, no bytes fetched again | 16.1 s | 0.1 s: met |
| Stall, joiner killed in a copy | `kill_joiner --faults 1` | 0.022 s, no epoch change | 5.8 s | None |
| Fault-free step, 3 runs | `step --steps 30` | 257 ms (257-260) | 285 ms (282-286) | 235 ms: **missed** |
| Goodput, a kill every 15 s, empty disk (1 = computation only), 3 runs | `goodput --goodput-seconds 30` | 0.693 (0.683-0.700) | 0.155 | 0.76: **missed** |
| The same when only the process dies, 3 runs | `restart_goodput --goodput-seconds 30` | 0.773 (0.772-0.780) | 0.155 | 0.82: **missed** |
| First heal of 1 GiB in a running job, 3 heals | `first_heal` | 2.9 GB/s (1.9-5.2), with a stall of 0.19 s (0.06-0.56) | 2.9 GB/s between idle processes | 4 GB/s and 0.1 s: **missed** |
| Peak resident memory beyond state and gradient | `memory --steps 20` | 1.99 and 2.02 shards in two runs, of which 0.3 are the interpreter and the watchdog | | 2: **missed** in one |

- The rows with † are from one run of this version on 12 cores, with `--copy-seconds 1`.
- The first time that a restarted process's gradient differs from a member's, the [warm-up check](../docs/undeclared-state.md#cost) makes a member compute once more, and all wait for that.
  The other rows predate this, except the fault-free step and the goodput with an empty disk, so their first kill or join now costs up to one more computation.
- Half of the faults with 3 s of computation used `--first-phase 0.98`, to hit the end of the all-reduce
  and the commit round. Those four jobs ran at the same time.
- A bare loop of the computation, the all-reduce and the update took 258 ms (256-263) beside the fault-free step.
- Verifying the state behind each gradient costs 8 ms (2-9) of the step, by three alternating runs
  against a build whose `StateGuard.verify_state` hashes nothing.
- The step time explains the missed goodput: it allows 0.78 without any fault. Computation and update take
  229 ms; most of the rest is two checksums of the parameters, for which 8 members share one host's memory bandwidth.

## All-reduce

Each group is one real process, and all carry data over loopback on one machine. epochfence encrypts and verifies; Gloo does neither.
Each cell lists three runs. The 0.5.0 column is from another day.

```sh
python benchmarks/all_reduce.py --groups 4 --cores 3 --kib 1048576 --repeats 3 --dtype float32
```

| 1 GiB, 4 groups | 0.5.0 | Now | C prototype | Target |
|---|---|---|---|---|
| Time over Gloo's, 3 cores per group, float32 | 1.30, 1.69, 1.37 | 0.81, 1.01, 0.79 | 1.15, 1.19, 1.13 | 0.65: **missed** |
| The same in bfloat16 | 1.30, 1.24, 1.11 | 0.79, 0.68, 0.82 | Not measured | 0.55: **missed** |
| Gbit/s that a member sends in float32, 3 cores | 7.0, 8.5, 6.5 | 15.8, 13.7, 16.1 | 13.1, 13.7, 13.8 | |
| The same on 6 cores | 8.3, 9.7, 7.8 | 21.2, 23.6, 22.0 | 21.4, 21.7, 21.0 | 40: **missed** |

The prototype is outside this repository, and serves as the roofline. It has AES-GCM and no headers or aborts, and alternated with this version on the same machine.

The next runs alternated between the versions on a busier host, with `--variants default` and no `--cores`. From 32 groups on, the processes compete for the cores.

| Groups | Payload | Repeats | 0.5.0, ms | Now, ms | CPU ms per member, median: 0.5.0; now |
|---|---|---|---|---|---|
| 8 | 1 KiB | 21 | 3.0, 2.3, 2.3 | 1.8, 2.4, 2.1 | 0.9; 0.9 |
| 8 | 1 MiB | 21 | 7.1, 6.2, 7.7 | 4.5, 6.5, 5.7 | 7.0; 4.5 |
| 8 | 16 MiB | 21 | 48, 38, 51 | 32, 36, 30 | 63; 39 |
| 64 | 1 KiB | 3 | 5.8, 5.1, 7.5 | 4.8, 6.7, 5.7 | 1.3; 1.3 |
| 64 | 16 MiB | 3 | 246, 184, 263 | 117, 201, 150 | 98; 61 |
| 32 | 256 MiB | 1 | 2,523, 1,816, 3,514 | 1,606, 2,845, 1,932 | 1,686; 1,335 |

## Heal of 2.5 GB

These encrypted heals over loopback were part of the same runs. They include the install, and not the program's start.

| Command | 0.5.0, GB/s | Now, GB/s | Target |
|---|---|---|---|
| `heal_transport.py heal --size-mib 2400 --sources 2`: idle processes on 32 cores | 3.0, 3.7, 2.4 | 4.6, 2.8, 4.4 | 3: **missed** in one |
| `full_size.py --steps 3 --no-ddp --fault machine --data-dirs /dev/shm`: a running job, 3 groups on 12 cores, one run | | 4.8: a copy of 0.30 s and an install of 0.23 s | 3: met |

## Seconds lost per fault

`full_size.py --steps 3 --no-ddp --data-dirs /dev/shm --fault KIND` kills one of 3 groups of 2.5 GB late in a backward pass, on 12 cores. The figure sums each step's excess over
a normal one until three steps after the rejoin, so it counts noise as a loss. The runs did not alternate, and that of 0.5.0 was on another machine. A disk was not measured.

| Fault | 0.5.0, s | Now, s | Checkpoints per survivor | Target |
|---|---|---|---|---|
| A process | 2.45, with 4 checkpoint files | 0.35, 0.27 | 1 | 0.5: met |
| A machine and its disk | Not measured | 0.57 | 2 | 0.5: **missed** |

On a freshly started virtual machine, all six jobs of this version and two of three of 0.5.0 exceeded a timeout of 70 s, where they otherwise take about 55 s. The cause is unknown.

## Crashes during the all-reduce

In `crash_stall.py --crashes 8`, 8 groups with a gradient of 24 MiB saturate links of 200 Mbit/s. All members are real processes on one machine, whose load average was 40 to 100.
The all-reduce takes T = 1.86 s and the backward pass 0.2 s. A run spreads its crashes evenly over T, and every saved update equalled the mean of its stated contributors.
The versions alternated, and each cell lists their runs in order.

| Figure | 0.5.0 | [Now](../docs/repair.md) | Target |
|---|---|---|---|
| Fault-free step, s | 1.94, 1.96, 1.96 | 1.96, 1.96, 1.95 | No slower |
| Mean stall, s | 1.11, 1.04, 1.11 | 0.27, 0.26, 0.25 | 0.05 T + 0.2 s = 0.29: met |
| Longest stall, s | 1.94, 1.84, 1.91 | 0.63, 0.56, 0.44 | 0.15 T + 0.2 s = 0.48: **missed** in two |
| Mean stall around an admission, s | 0.83, 0.79, 0.68 | 0.64, 0.38, 0.43 | 0.29: **missed** |

| Other shape | Mean stall, s | Longest, s | Admission, s |
|---|---|---|---|
| `--groups 20 --mib 12 --link-mbit 100`, which has two levels | **Missed**: 0.50, 0.56, 0.53 | **Missed**: 0.91, 1.16, 0.78 | **Missed**: 0.45, 0.44, 0.43 |
| `--crashes 6 --backward-seconds 1.8`, as long as the all-reduce | 0.58, 0.51, 0.54 | 1.08, 0.99, 1.00 | 0.27, 0.31, 0.24 |
| `--crashes 6 --groups 4 --group-size 2 --mib 12` | 0.20 | 0.49 | 0.82 |
| The same with `--weighted` | 0.29 | 0.68 | 0.48 |
| `--crashes 6 --groups 5 --mib 48 --link-mbit 100 --weighted --compression` | 0.23 | 0.42 | 0.49 |

An admission's figure includes the steps beside the heal, which takes a large share of the links if there are few groups. An earlier build once stalled for 5.2 s with 20 groups, for an unknown reason.
Larger jobs were not measured, and the [reference deployment](#reference-deployment) predates the repair. Keeping the operands costs about 12% of the all-reduce's CPU time.

## Control plane

`control_plane.py --seconds 5 rounds:256x8`. The service has one core, and members without data use
the real client. A round is the interval between saved steps without computation. Figures are from
one run on a quiet host; those in parentheses are from two runs on a contended one.

| Groups x ranks | p50, ms | p99, ms | Service CPU per round, ms | Service MiB | Target, ms |
|---|---|---|---|---|---|
| 256 x 8 | 24 (33, 35) | 30 (47, 48) | 13 (17, 17) | 51 | p99 30: no margin |
| 1,000 x 1 | 28 (37, 40) | 41 (57, 70) | 28 (38, 44) | 52 | p50 40 |
| 2,048 x 1 | 69 (83, 99) | 96 (112, 141) | 70 (82, 98) | 61 | |
| 2,048 x 8, 28 rounds | 220 | 267 | 138 | 85 | p99 100: **missed** |

With groups of 8, the members are the limit: they take 19 to 21 of the machine's cores.

In the next cases, each of 2,048 members has a launcher's status watcher, rendezvous client and export
election. A fault lasts 10 s, with a transfer in flight. No completed run had an epoch change, a
removal or an aborted transfer. Restarts include the service's start without cached bytecode, 0.35 to 0.45 s.

| Case | 256 x 8 | 2,048 x 1 | Target |
|---|---|---|---|
| `launcher_traffic`: Mbit/s of both directions, with packet headers | 0.70 | 0.39 | 1 |
| `pause_service`: seconds to a saved step, on a loaded machine | 0.29 | 0.39 | 1 |
| `restart_service`: seconds to a saved step | 0.57 (0.80, 1.08) | 1.72: **missed** | 1 |

The figures above for 1,000 groups or more predate the service's aggregators. The next two sections predate the replies as columns.

### Many groups

`many_groups.py` timed the rounds of each shape for 8 or 10 s, one to three times, and each outage once, with a transfer in flight. It ran on 12 virtual cores of a machine whose other cores were busy.
The service and a standby had one core each, and all leaders, aggregators and launchers shared the other ten.

The services, the 32 aggregators of 2,048 groups, each leader's client and the clients of one launcher per 8 ranks were real and encrypted. The other ranks were represented only by the size of their
leader's messages, so a round omits the time within a group. No member carried data or wrote a record file, and the leaders in one process shared the decoding of equal messages.

| Groups x ranks | Round p50, ms | Round p99, ms | Service CPU per round, ms | Group loss to a saved step, s | Restart, s | Takeover, s |
|---|---|---|---|---|---|---|
| 256 x 64 | 11 | 17 | 9 | 0.04 | 0.7 | 0.8 |
| 2,048 x 8 | 88, 96 | 126, 128: **missed** | 50, 55 | 0.26, 0.33: **missed** | 2.2: **missed** | 2.2 |
| Target | | 100 | | 0.25 | 2 | 3 |
| 2,048 x 64 | 97 to 103 | 141 to 154: **missed** in one of three | 65 to 70 | 0.28 to 0.36 | 3.4 | 3.4 |
| Target | | 150 | | 1 | 5 | 5 |

No healthy group was removed, and no transfer was aborted. With 2,048 groups, the service was idle for about a third of each round, and the idle standby used 5% of its core.
Every launcher had a new status within 14 s of an outage. The launchers started after the first epoch, at 800 per second, because 16,384 of them need more than the
machine's 20,000 open files until the aggregators exist. A pool of 16,384 machines was not part of these runs; its periodic review delays the service by 72 ms every 4 s.

With `--half-core`, the service of 2,048 x 8 restarted in 5.4 s and took over in 3.3 s, and that of 2,048 x 64 needed 6.0 and 4.5 s. Again no healthy group was removed and no transfer was aborted,
and every launcher had a new status within 17 s.

`epochfence chaos scenarios/long/storm-1000.toml` passed its last run with 0.91 s, against a limit of 1 s. That margin is small: two runs before the last fixes **failed** with 1.003 and 1.31 s.

### Large groups

`large_groups.py --seconds 10` ran three times on one machine with 32 virtual cores. The service, all 16 leaders, one aggregator and its 64 ranks were real processes with encryption.
Stand-ins sent the real messages of all other ranks, and no member carried data.

| Groups x ranks | Round p50, ms | Round p99, ms | Group loss to a saved step, s | Restart of the service, s |
|---|---|---|---|---|
| 16 x 1,024 | 24 to 34 | 35 to 69 | 0.07 to 0.10 | 0.8 to 0.9 |
| Target | | 100 | 0.25 | 2 |
| 16 x 8,192 | 188 to 295 | 233 to 337: **missed** | 0.46 to 0.84 | 1.7 to 2.2 |
| Target | | 150 | 1 | 5 |

No group was removed. At 8,192 ranks the leaders are the limit, since each leader handles four replies per rank and step.

With `3x8192 --real-ranks 8192 --compute-seconds 1`, one group has 8,192 real clients in 17 processes, and 128 real aggregators. It starts in 14 s, and
a step takes 0.15 to 0.16 s beyond its computation. Only one of three runs was clean. In the other two the host was contended: one had an unplanned epoch change after the restart, and one did not end within 70 s.

## Loss of the service

`python benchmarks/takeover.py --runs 7` measures the time from the loss to the second step that a
[standby](../docs/deployment.md#standbys) saves, with 4 groups and 0.1 s computations. These seven runs shared
the machine with other work.

| Loss | Median | Maximum |
|---|---|---|
| The service's process dies | 0.67 s | 0.83 s |
| It dies together with a group | 1.92 s | 2.02 s |
| It falls silent, as in a power loss | 2.52 s | 2.68 s |
| It falls silent together with a group | 3.99 s | 4.09 s |

## Reference deployment

Each virtual machine has AMD EPYC cores, Linux 7.3, one `epochfence run` and one rate-limited link
for all its traffic. The service has another machine with an equal link. The links are tunnels with
9,000-byte packets and about 60 ms of queue that use the machines' cores. Their speed varies between runs,
and processors differ by up to a factor of 2. All members carry data. A crash kills a group and erases its
disks and saved copies; four groups get half of the crashes. Each column is one run, and **every history
passed the checker**. Only the column that says so has encryption.

`reference_deployment.py run DIR --groups 256 --state-mib 120 --gradient-mib 0.3 --compute-seconds 0.8
--link-mbit 100 --distinct-initial-states --warmup-seconds 90 --service-restarts 470
--phases 25 105:15:process 10 180:180 150:15 50`

Here four groups share 8 cores and a link, and a rate limit makes a copy take 40 s. Goodput counts absent
groups and stalls; the figure in brackets compares batch rates, and so includes drift in the step time.

| Figure | Target | 256 x 8 on 64 machines, 100 Mbit/s, CUBIC |
|---|---|---|
| Fault-free step over the ideal 1.0 s | 1.10 | **Missed**: 1.14 |
| Goodput, a crash every 15 s | 98% | 98.2% [100.9%], 10 crashes |
| The same when only processes die | 99% | **Missed**: 98.95% [98.2%], 7 crashes |
| Goodput, a crash every 3 min | 99.7% | **Missed**: 99.56% [95.7%], 1 crash and the end of an earlier heal |
| Stall per crash | Mean 0.1 s | **Missed**: 0.07 s at the removal (at most 0.39) and 0.09 s at the admission (at most 0.60) |
| Heal time over the copy | 1.15 | 1.02-1.11 |
| Process crash to readmission | No copy | About 2 s in 5 crashes. **Missed** in 2, which copied the snapshot. That defect is fixed, but this run was not repeated; at 8 x 2 on one machine, 17 of 17 crashes copy nothing |
| Healthy groups removed; live learners aborted, except by epoch changes | 0; 0 | 0; 0, also while one group healed 255 in 48 s |
| Service killed during three heals | No disturbance | A standby took over, one step took 1.9 s, and the heals continued |
| Service's traffic and memory, 64 launchers included | | At most 7.4 Mbit/s in and 5.8 out over 10 s; 58 MiB |
| Checking the history: 4.2 GB, 479 steps | | 77 s on 5 cores |

One machine lost 16% of its CPU time to its host, and steps without an epoch change took 1.0 to 1.6 s. So a single
stall is uncertain by about 0.2 s, and the goodputs are within noise of their targets. The 15 s phase starts
with all groups present, which favors it by about 0.1%.

With a gradient of 1/7 of the state, the all-reduce saturates the links, and nothing else limits a heal.
Each run has `--copy-seconds 0`, two crashes and 13 to 15 steps. The machines of 30 x 1 have 1 core.

- `--groups 30 --group-size 1 --state-mib 128 --gradient-mib 18.3 --link-mbit 27 --distinct-initial-states --min-replicas 28 --warmup-seconds 100 --phases 55 40:20 90`
- `--groups 256 --state-mib 120 --gradient-mib 17.1 --link-mbit 100 --warmup-seconds 28 --phases 42 50:25 60`

| Figure | Target | 30 x 1 on 30 machines, 27 Mbit/s, CUBIC | The same, encrypted, 2 cores | BBR, not encrypted | 256 x 8 on 64 machines, 100 Mbit/s, CUBIC |
|---|---|---|---|---|---|
| From the start until step 0 is saved; of that, one group heals 29 | 60 s | 55 s; 51 s | 55 s; 51 s | 57 s; 52 s | |
| Fault-free step over the ideal | 1.10 | 1.08 (13.0 s) | 1.09 (13.1 s) | 1.08 (13.0 s) | **Missed**: 1.18 (12.1 s), counting only bytes that leave a machine; 1.09 before the crashes |
| Healthy groups removed; live learners aborted, except by epoch changes | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Stall per crash | The all-reduce time spent, plus 0.2 s | **Missed**: 10 s, with 8 s spent, twice | **Missed**: 8 and 10 s, with about 8 s spent | **Missed**: 8 and 11 s, with 6 and 8 s spent | **Missed**: 14 and 12 s, with 8 and 6 s spent |
| Longest stall around an admission | | 5 s | 6 s | 4 s | Within a crash's stall |
| Heal time (ideal) | 1.15 times the ideal | 67 and 77 s (71 s) | 66 and 77 s (70 s) | 75 and, **missed**, 84 s (71 s) | 38 s (77 s on a quarter of the link); 16 s by replay |

At 30 x 1 a copy takes 40 s, so healing 29 groups takes 1.3 copies. Step 1 follows step 0 by 14 s. A program
that seeds its model needs no copy. The run at 256 x 8 predates the preference for sources on the learner's
machine; with it, one crash at 36 x 8 on 9 machines stalled for 6.8 s, with 6.2 s spent (history not checked).

A heal beats the ideal when the steps beside it are slow. After a power loss, 8 such groups on one
8-core machine save a step in 49 s (49-50) with encryption, against a target of 60 s: 3 runs of `heal_time.py cold
--sources 8 --min-replicas 5 --gradient-mib 18.3 --link-mbit 27 --queue-ms 100 --compute-seconds 1 --seconds 200`.

`heal_time.py single` heals with a gradient of 1/7 on one idle 8-core machine, with encryption and limited links. The stall
is mostly the admission's hold, while the learner fetches what it could not prefetch of the last update.

| Options, 3 runs each | Over the ideal (target 1.15: met) | Stall |
|---|---|---|
| `--gradient-mib 18.3 --sources 8`, BBR | 0.99 (0.98-0.99) | 0.7-1.4 s |
| `--gradient-mib 9.15 --state-mib 64 --sources 8 --link-mbit 50 --queue-ms 200`, BBR | 1.00 (1.00-1.05) | 0.6-0.7 s |
| Those sizes, `--sources 6 --link-mbit 27 --compute-seconds 0.5 --queue-ms 50 --packet-queues` | CUBIC 0.92 (0.91-0.92), BBR 0.92 (0.85-0.94) | 1.6-2.3 s |
| The same job, but with `--queue-ms 3000` and queues in bytes | CUBIC 0.92 (0.91-1.00), BBR 0.96 (0.95-1.03) | 1.6-2.6 s |

The heal lengthens the steps beside it by 13 to 30%, so fewer updates arrive and a ratio can be below 1.

One group heals 31 in 13.1 s (12.8-13.4) over links that carry one state in 10 s: three runs of
`epochfence chaos scenarios/long/mass-recovery.toml` on a loaded machine.

## Member memory

Beyond its state and its gradient, a member needs one shard and almost three gradients, plus pins and 65 MiB of fixed cost. [Full size](#full-size) has the current peak.
The runs below predate the [kept operands](../docs/repair.md), which are the third gradient. `memory_churn.py` runs 4
groups with 192 MiB shards through kills, pauses and heals. It counts resident shards beyond the state,
the gradient and the interpreter, so not the page cache. `EPOCHFENCE_TOKEN` turns encryption on.
**The target of 2 shards is missed** in these runs on 8-core machines. The 55 s runs shared a machine in pairs.

| `--gradient-mib` | Encryption | Runs x `--seconds` | Peaks of the members | A member without faults, by sixth of a run, MiB |
|---|---|---|---|---|
| 27.4 (1/7) | On | 1 x 300, 32 faults | 2.07-2.22 | 624, 628, 634, 631, 630, 637 |
| 64 (1/3) | On | 1 x 300, 28 faults | 2.26-2.53 | 692, 697, 702, 703, 703, 703 |
| 27.4 | On | 2 x 55 | 2.05-2.48 | 613, 616, 619, 623, 627, 625 |
| 27.4 | No token | 2 x 55 | 1.74-2.21 | 592, 596, 597, 597, 597, 597 |

Encryption adds about 25 MiB to a source and up to 60 MiB to a member that has healed, which is 0.13 to 0.3 of
these small shards. The member that heals after each pause grew from 631 to 694 MiB in the first run, and from
692 to 767 MiB in the second, where it was flat for the second half.
A gradient of more than about 0.4 shards cannot meet the target.

`examples/train_gpt.py --steps 12 --width 512 --layers 8 --batch-size 2` has 96 MiB of weights, and AdamW. Peak
resident MiB per process, in three runs on 3 groups that alternate with `train_gpt_ddp.py`:

| DDP | The group whose state becomes step 0 | The others, which keep their initial state until step 0 is saved |
|---|---|---|
| 883-892 | 1,300-1,302 | 1,437-1,455 |

## Small tensors

`interfaces.py --interfaces core --cases many few --steps 80`, three runs on a loaded machine: a step
with 40,000 tensors of 64 bytes takes 22.6 ms of CPU time (20.5-26.6), and with the same bytes in 4 tensors
10.8 ms (10.5-11.2). The target, a difference of a few milliseconds, is **missed**.

## History checker

`history_check.py DIR` generates a history of 256 groups of 8, with 669 steps and 45 epochs.
`epochfence check DIR` ran once on each format, with 8 processes on a loaded machine:

| `--format` | Size | Time | CPU time | Largest process |
|---|---|---|---|---|
| 2 | 5.7 GB | 67 s | 310 s | 248 MiB |
| 1, as earlier versions wrote it | 9.9 GB | 95 s | 439 s | 286 MiB |

## Process restarts

`process_restart.py --crashes 4`: 5 groups of 2 under real launchers, in network namespaces on one
loaded machine. All 10 members carry a 112 MiB shard and a 16 MiB gradient over their own
23.7 Mbit/s link, so a copy takes 40 s and a step 17 s.

| Figure | 4 crashes | Target |
|---|---|---|
| Snapshot bytes fetched | 0 | 0: met |
| From the restarted group's transfer to the start of its first contributing step | 2.6 steps (2.4-2.7) | 3: met |

## Figures from other pages

These stood on the pages about deployment, resizes, monitoring, PyTorch and the frameworks.

- **Slurm 22.05**, with 8 nodes in network namespaces and fixed indexes: steps resumed 3.6 to 3.8 s after the loss of the first node, and about 1 s after that of another.
- **Kubernetes 1.34**, without a kubelet: `kubernetes_replacement.py` lost one member's node three times in a row, and each replacement was scheduled within 54 s, of which 50 s is `--node-monitor-grace-period`.
- **bfloat16:** after 30 clipped steps on three groups, t5-small equalled a loop that sums and clips in float32 bit for bit. A loop that does both in bfloat16 was 16% of the weights' movement away from both.
- **Frameworks:** the relative errors of `tests/frameworks/test_faults.py` were 3 × 10⁻⁷ in float32, 0.003 under bfloat16 autocast and 0.01 with bfloat16 weights. `fine_tune_trainer.py` lowered distilgpt2's validation loss from 4.212
  to 3.233 with `--steps 60`, and to 3.223 with `--steps 100 --lora`, in 3 groups of which one was killed. The plain `Trainer`, with one process and another sample order, reached 3.217 in both. Each is one run.

`peer_workload.py --cases join resize --runs 3 --copy-seconds 3` removed and added one of 8 groups with 256 MiB each. These 9 samples were taken under a load of 40 to 60 from other programs.

| Figure | Median | Maximum |
|---|---|---|
| Stall of a join | 0.20 s | 1.22 s |
| Stall of a growth | 0.20 s | 0.50 s |
| Stall of a shrink | 0.06 s | 0.44 s |
| From a shrink to the group's exit | 3.1 s | 3.9 s |

`seconds_lost.py` compared the incident history with the delay that a member saw, with 4 groups and steps of 0.1 s, in three runs on a loaded machine.

| Fault | Recorded (s) | Seen by a member (s) |
|---|---|---|
| None | 0.00, 0.00, 0.00 | 0.01, -0.01, 0.01 |
| Kill | 0.00, 0.00, 0.00 | -0.01, 0.00, 0.00 |
| Kill and heal | 0.00, 0.01, 0.01 | 0.00, 0.00, 0.00 |
| Frozen group | 0.92, 0.92, 0.92 | 0.91, 0.92, 0.92 |
| Below the minimum for 3 s | 3.41, 3.55, 3.40 | 3.42, 3.55, 3.40 |
| Service down for 3 s | 3.38, 4.86, 3.29 | 3.42, 4.91, 3.28 |
| Failover | 0.33, 0.27, 0.40 | 0.37, 0.28, 0.43 |
