# Faults on separate machines

All runs used virtual machines with 2 AMD EPYC cores, joined by tunnels with a round trip of 2 ms
and 60,000-byte packets. Each was run once. Speeds differ by up to 2x between machines.

## Partitions and lost machines

8 groups of 4 on 16 machines, so every group spans two, and two more machines for the service.
128 MiB of state and 4 MiB of gradient per group, 0.2 s of compute, 4 s copies, a token. Every
member machine ran:

```
epochfence run --quorum A:9510,B:9510 --groups 8 --group-size 4 --launcher-index I \
    --launcher-count 16 --data-dir DIR -- python -m epochfence.testing.chaos.worker
```

First came 39 random faults of 2 to 8 s, about 3 s apart: 6 two-way, 10 one-way and 5 partial
partitions, 11 pauses (5 of the service), 2 clock jumps and 5 power losses of a member's machine.
Then a script added what the draw had missed:

| Fault | Result |
|---|---|
| 3% loss, 10% duplication and reordering everywhere, with an inbound partition of one machine | That group was removed and healed |
| 25% loss on one machine | Its group was removed; later a healthy one too (below) |
| Clocks moved by an hour on the service and a day on a member | No epoch change |
| Service A cut off with 2 groups; service B started on an empty disk | A step 5 s after B's start; A exited as fenced when the partition ended |
| B's machine and 2 members' machines lost for good; A restarted on its old disk | A step 4 s after A's start; both groups healed on new machines |

The lost machines were cut off and powered down, and their histories copied, before they were
destroyed. `epochfence check` passed: 2,033 steps, all recomputed, 57 epochs, 3 terms, 58,216
rank checksums, 16,349 stale peer messages rejected. The longest gap between steps was 8.5 s.

Two defects cost time. Both were fixed afterwards, and this run was not repeated:

- A group removed for a broken link was still at the head, so the epoch that removed it admitted
  it again, twice. The partial partition stalled the job for 8 s in place of 3 s.
- With one bad link, the group with more past failures was removed. That was the healthy end.

## Power loss

8 groups of 2 on 16 machines and the service on another; 128 MiB of state, 8 MiB of gradient,
0.1 s of compute. A power loss kills every process and drops unsynced writes in the data
directories; histories are outside them. All machines restarted `benchmarks/reference_deployment.py
run` 0.5 s later. Every third restart had an empty service disk and one or two empty groups, which
were neighbors and so shared stripes.

| Run | Power losses | Result |
|---|---|---|
| Every 3.5 to 10.5 s | 27 | Invalid, and the job was lost: see below |
| Every 7 to 21 s | 22, of which 7 with wipes | Passed. 1,173 steps recomputed; none of 18,488 `on_saved` calls named a step that was lost. |
| `os.fsync` and `os.fdatasync` replaced by no-ops | 1 | Failed, as it must: "saved step 59 cannot be rebuilt". The checker reports that as P5, since the job stalls and does not go back. |

From the start of the processes to a new saved step took 4.1 to 9.3 s, median 6.3 s, and once
14.8 s, because the next power loss interrupted the recovery. About 2 s was the import of Python
modules, 1.2 s of it ml_dtypes 0.7.0 (0.6.0 takes 0.006 s). Most of the rest was the replay of up
to 128 updates. Two recoveries waited 5 s for an unsaved step whose update was incomplete.

The first run was my mistake. Without a bytecode cache, the driver and then the members took 7 s to
start, so no recovery finished and no stripe was repaired between wipes. After six groups were
wiped the job stalled and named the missing chunks, which is correct. I first suspected the
recovery, and the wipes were not synced either, so power losses undid some. The second run differs
in the longer gaps, the cache and the sync. The first still found a defect: once all disks but one
rank's had been wiped, the service started a new job at step 0 and refused that rank's group. It
was fixed and not run again here.

An independent model review: the first run was wrong as a durability test. Its histories show no new
step in 19 restarts, so the wipes exceeded three copies. Its restart at step 0 was a real defect,
whose regression test passes. The repeat is valid but less strict: it interrupted one recovery, not
19 in a row. No hidden defect was found; the short gaps still need a run with at most two wiped groups.

That run followed, on the same layout, at d40fbcd. It had 27 power losses 3.5 to 10.5 s apart, then
18 more 1.4 to 3.6 s apart, so that no step was saved for 59 s. The service's disk was wiped at every
third restart, and two neighboring groups' disks at the third. It passed: 2,230 steps recomputed,
35,634 `on_saved` calls, 46 services and 36 epochs.

## Full and slow disks

The same job, with each fault for 25 s on another machine, then a power loss of all members.

| Disk | Result |
|---|---|
| Full, rank 1 | One epoch change that took the group out of the holders; no gap above 1.2 s |
| Full, rank 0 | The same, 14 s after the disk filled |
| 10 operations and 1 MiB per second, rank 1 | 5 steps of 1.8 s (normal: 0.17 s), then out of the holders |
| The same, rank 0 | 5 steps of 3.0 s, then out of the holders |

No group was removed, and the history passed with 701 steps.

## Repeated after the last protocol changes

16 groups of 2 on 32 machines: five power losses of all machines, two of them with the service's and
two groups' disks wiped, a two-way and a one-way partition. The history passed, with 379 steps
recomputed and 11,812 `on_saved` calls; the longest gap between saved steps was 5.5 s. Every cold
start first said "cannot be rebuilt" while groups were still starting, so that reason now waits 2 s.
