# The PyTorch adapter

The core fixes its state's layout at construction, hashes the state while user code runs, and
replays updates on a member that is alone. PyTorch creates optimizer state lazily, mutates buffers
in the forward pass and keeps hyperparameters in Python objects. The timings below are CPU times
from a 32-core EPYC host with a load average of 90 to 150; wall times varied by up to 6x.

## Lazy optimizer state

| Option | Result |
|---|---|
| A dummy step with zero gradients | Not built: the design notes found it inexact for NAdam, dampened SGD and Adagrad. It also cannot express a parameter whose first gradient comes late. |
| A table of initial values per optimizer | Not built: it excludes third-party optimizers, and dampened SGD has no initial value, since its first step takes another branch. |
| Take the layout from the saved step | Needs a core whose layout changes. |
| **Preallocated slots and a presence byte per entry** | Chosen. A copy of the optimizer steps once per distinct shape to show the layout. The real optimizer creates each entry itself, which then moves into its slot. |

Bitwise equal to plain training for 13 optimizers and 9 more option sets in float32 and bf16, with
a rollback before every step and a learner joining at every step. It costs a second copy of the
optimizer state during the first step, and about 0.14 ms per parameter at start-up. The same trial
step finds collectives (Adafactor and Muon on DTensors) and state in attributes.

SparseAdam could be replayed with a row mask, but the update would be dense, which defeats its use.

## Buffers

The state holds a copy, and new values travel in the update as float64 with a changed flag per
buffer. The first idea was to send differences. On paper it fails for a buffer that starts at
infinity, such as a quantization observer: the difference is not finite, so every step is rejected.
Sending all values without flags fails for a constant mask of -inf. Sending only the buffers that
the first step changed would miss a BatchNorm in a conditional branch, so that rule applies only
above 65,536 elements, where a constant mask would otherwise cost traffic.

## The gradient norm

The norm is part of the update, so it must be bitwise equal on all groups. For 128 MiB:

| Method | CPU ms | Note |
|---|---|---|
| `np.square(block).sum()`, blocks of 65,536 | 19.8 | First version; the largest cost of the adapter in a profile |
| **`einsum` over rows of 1,024, summed in float64** | 6.0 | Relative error 2e-9; the same bits when unaligned and with AVX2 and AVX-512 disabled |
| `einsum` in float64 | 38.0 | Kept for overflow |
| BLAS `dot` | 5.6 | Relative error 5e-4 |

## Thread count

With 1, 3 and 7 threads, no optimizer varied in float32 or float64 on a 301 x 1013 matrix. In bf16,
SGD, ASGD and Adafactor did. Elementwise optimizers on wide floats keep their threads. All else runs
on one, including Muon and Adafactor in float32, whose reductions may split at other sizes.

## Gradients

Parameters of up to 16,384 elements share one array per dtype; larger ones are submitted in place.
The update is copied once before the optimizer runs, together with clipping and the cast, because
foreach SGD with Nesterov momentum writes into gradients while the core hashes them. Without the
core, a step through the adapter takes 238 ms against a plain 264 ms for 4,000 tensors, 568 against
578 ms for one of 128 MiB, and 3.8 against 2.9 ms for 1 MiB. Packing was not measured by itself.

The destination of that copy was a permanent second gradient. It is now the submitted gradient,
if the program holds no reference or view of it; the copy takes the same time. Two options were not
built. A new destination in each step pays its page faults. Giving the update itself to optimizers
that only read gradients fails with clipping, and a hook that wrote to it would corrupt the log.
The first version would have written two means into a tensor that was the gradient of two parameters.

## Start-up and per-tensor costs

Single profiles on a shared machine, in ms:

| Change | Before | After |
|---|---|---|
| Trial step of an elementwise optimizer on 2 elements, 128 MiB parameter | 635 | 177, which is zeroing the slots |
| Views of an update from precomputed slices, 4,000 NumPy tensors, per step | 4.0 | 0.8; 1.5 with two dimensions |
| Cached dtype names in the first submission, the same tensors | 24 | 3 |
| Rejected: `np.ndarray(shape, dtype, buffer, offset)` for those views | 2.3 for slices | 3.3; slow on a read-only buffer |
| Rejected: one `np.concatenate` instead of an assignment per tensor | 3.6 | 3.2 |
| Rejected: skipping the scan of optimizer entries if all objects are identical | 6-22 | 14-23 in a step, although 5 against 13 in isolation |

## Data

A table of a permutation needs 8 bytes per sample in every worker, and NumPy does not promise the
same stream across versions. A Feistel network needs neither. One endless DataLoader iterator takes
its indexes from the forecast, so a wrong forecast drains the queue but restarts no worker.

## What the proofs found

- A real bug. To save a call, the generators were seeded again after loading only when there were no
  workers. But `iter(DataLoader)` draws a seed from the global generator, so the first step's dropout
  differed from its recorded seed. All checksums agreed; only the plain loop saw it (error 0.02).
- The recovery test first ran in float32 with a bound of 1e-5, and failed once at 1.9e-5 in a
  BatchNorm mean. Instead of widening the bound it now runs in float64 with a bound of 1e-10. The
  errors are at most 2e-14, so the float32 error was rounding.
- The plot script first required a relative weight error below 1e-3, a guess. It measured 2.1e-3
  after 800 steps, although the losses agreed to 2e-5. The bound now comes from a control: a second
  plain loop with the samples of each step reversed. In a new run the job was 2.0e-3 from the
  plain loop and the control 1.6e-3, so float32 summation order alone gives that distance.

## Pretrained models

distilgpt2, ResNet-50 and t5-small ran unmodified with AdamW and a cosine schedule. With one group,
the export equaled a plain loop bit for bit: float32, bf16, autocast, accumulation, channels_last,
frozen layers, activation checkpointing and loader workers, and LoRA with `max_grad_norm=1`. So did
t5-small in bf16 with two groups and a kill. With three groups, clipping, a kill, two full stops and
a drain, the distance after 60 steps was 0.5% of the weights' movement for ResNet-50. For t5-small
in bf16 it was 46%; that plain loop sums and clips in bf16. A control run with three groups, clipping
and 30 steps without faults settled it: no weight differed from a loop that sums in float32 and takes the norm in
float64, and the bf16 loop was 15.9% away from both.

What the trials found:

| Defect | Change |
|---|---|
| A new head or `load_state_dict(assign=True)` in the loop was accepted; the job then saved weights that the model no longer used | The parameters' identities are compared in each step |
| `optimizer.state.clear()` or a write to a moment was accepted, although no replay repeats it | The entries' version counters are compared in each step |
| `checkpoint_wrapper` and `torch.compile` on submodules put their attribute into the exported names | `load_export` ignores those parts. Renaming the state would change the layout of existing jobs. |

Four threads, one group, batches of 4 x 32 tokens, clipping, two loader workers. Three alternating
runs on a host with a load average of 30 to 90:

| Figure | Plain loop | Before | After |
|---|---|---|---|
| t5-small in bf16, step, ms | 338, 335, 420 | 875, 734, 1,086 | 639, 595, 768 |
| The same, from `backward` to the next step | 111, 108, 128 | 476, 400, 580 | 289, 281, 345 |
| The same, workers' PSS, MB | 314 | 548 | 317 |
| distilgpt2 in float32, workers' PSS, MB | 197 | 826 | 201 |

The time is from giving AdamW on bf16 its threads. Each of its seven operations gave the same bits
in the scalar and the vector loop on 8 million elements, with AVX-512, AVX2 and neither. A comparison
of thread counts is much weaker, since it moves only a few dozen elements between the loops. What
remains is the conversion to float32, the norm, the hash and the sync of the update.

The memory is from the optimizer's slots: they were zeroed before the workers forked, so each
overwritten page stayed alive in the workers. They are now untouched mappings. The core's
`allocate_buffer` was rejected, since a forked process that saves the optimizer would read zeros.
A faster start-up was expected and not seen: for distilgpt2, start-up and first step together took
4.0 to 10.4 s against 5.4 to 8.9 s before, in six runs each.

## The storage's use count

Reusing the submitted gradient needs proof that no other tensor views it, and torch has only the
private `_storage_Use_Count`. A weak reference to the storage is public, but it expires only once
the memory is freed. So the adapter checks once that the count exists and rises with a view, and
otherwise copies into a buffer of its own.

## A fault test that was changed after it failed

`test_job_with_faults_equals_a_plain_loop[fsdp-2]` failed in 4 of 4 runs on 4 cores beside 4 busy
loops and 3 other test workers: "no survivor repeated an update". Weights, norms and losses were
right. The test is older than carried steps. Under load a computation takes over 50 ms, so groups
take the second checksum, and the next epoch carries the interrupted step, as documented.

The default case keeps its workload, timing and bounds, and now requires a repeated update or an
epoch record with a carried step. That alone would be weaker, so a second case runs with
`--applied-steps abort` and requires the repeated update. A model that did not write this change
read it and judged the pair as strict: the `abort` cases are the original test with its former default.

## Accelerators

Refused. A host mirror could be tested here only against CPU tensors, which says nothing about
streams, pinned memory or the determinism of kernels, and it would copy the whole state per step.
