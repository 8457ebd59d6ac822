# Costs per tensor and per learner

Times are CPU time per step on a 32-core machine with a load average of 90 to 200, so runs differ by
up to a third. Versions ran alternately or side by side. "Before" is the tree before these changes.

## The core with 40,000 tensors of 64 bytes

One group submits the same arrays in each step, and the update changes one tensor in 200.

| 3c83804 | Before | After | The same bytes in 4 tensors |
|---|---|---|---|
| 119, 104, 107 ms | 171, 165, 135 ms | 43, 47, 51 ms; one earlier run took 57 | 7 ms |

The gain of each change is from cProfile, which inflates the left column, since it charges per call.

| Change | Before | After |
|---|---|---|
| Hash a run of small tensors through one `bytes.join` | 385 ms | 9 ms |
| Copy such a run to the saved copy in the same way | 235 ms | 5 ms |
| Validate gradients against a cached plan with `map` | 228 ms | 8 ms |
| Copy small means into a buffer whose views are reused | 222 ms | under 3 ms |
| Compare the bindings of `state` with `map` | 205 ms | 4 ms |
| Store gradients through `bytes.join` | 36 ms | 9 ms |
| Encode a manifest's tensor list once | 17 ms | under 1 ms |

Views are reused only while reference counts show that the program has kept none. Otherwise each
step gets new views. Checksums and disk formats are unchanged.

A few milliseconds was not reached. About ten passes remain, each a loop in C over 40,000 objects,
and each is a check or a copy. Replays, rollbacks and the write protection of `update_only` tensors
still run Python code per tensor, and every logged update still contains the tensor list.
`benchmarks/interfaces.py --cases many --interfaces numpy`, which has 80,000 state tensors and a real
update, gives 264 ms against 201 ms for a plain loop.

## The PyTorch adapter

The training thread's time outside the forward and backward passes, for `Linear(8, 8)` layers:

| Case | 3c83804 | Before | After |
|---|---|---|---|
| AdamW, 300 tensors | 19, 23, 15, 20, 15 ms | 24, 22, 33, 28, 26 ms | 26, 24, 17, 19, 22 ms |
| AdamW, 10,000 tensors | 689, 611, 693 ms | 881, 836, 1,038 ms | 661, 673, 809 ms |
| RMSprop, 300 tensors | 11, 11 ms | 21, 22 ms | 18, 13 ms |

Two more rounds with 10,000 tensors hit a 60 s timeout under load, except for one run of 3c83804.
Under cProfile with 2,000 tensors, comparing optimizer state by identity took its checks from 40 to
10 ms, and listing parameters without their names took that check from 13 to 4 ms. Keeping
`requires_grad` as a list took `describe_assignable` from 11 to 4 ms. All elementwise optimizers of
torch now get exact square roots by four replaced functions. Step hooks and other optimizers still
need the function mode, since they may call any function.

## The service when 128 of 2,048 groups rejoin

Growth from 54 to 309 MiB had been reported for 3c83804. It did not recur after kills, pauses, quick
restarts, killed learners or a paused service: the most was 78 MiB. Two costs that grow with the
product of learners and groups were found.

| Change | Before | After |
|---|---|---|
| Reports share equal epoch records; 128 reports with an old epoch and a proposal | 49 MiB retained | under 1 MiB |
| An advance announces at most 16 transfers; resident memory, from 59 MiB | 69, 74 MiB | 66, 66 MiB; two other runs gave 67 and 72 |

The second row follows `benchmarks/control_plane.py rejoin:2048x1 --processes 8 --check none
--heal-seconds 3 --compute-seconds 1`. The limit staggers the heals, and their admission took one
more epoch in both pairs of runs. It was kept because the unlimited cost is quadratic. About 3 MiB of
the remaining growth is free memory that the allocator retains.

## Native loops

`interfaces.py --interfaces core --cases many few` is the first table's workload. CPU ms per step, at a load
average of about 30; the first and last rows ran alternately:

| Change | 40,000 tensors | 4 tensors |
|---|---|---|
| None | 67, 61, 64 | 12 |
| C loops for copies, shapes, bindings and reference counts; one run | 36 | 12 |
| Also: the plan is found by the identity of the keys, tensors by position, and names are hashed on demand | 29, 27, 26 | 12 |

A later, quieter run gave 23 against 11. `bytes.join` had requested a buffer from each array. The state's
addresses are now a table, which also makes rollbacks native. Gradients are new arrays in each step, so
their fields are read directly.

A few milliseconds is still not reached. No remaining pass takes more than 3 ms under the profiler: six
scans of a dict (3 ms), two gathers for hashes (2 ms), copies of the dicts, and the tensor list in each
manifest, which is part of the stored checksums.
