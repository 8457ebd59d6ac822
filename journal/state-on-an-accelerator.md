# State on an accelerator

## Problem

The adapter refused every tensor that was not on the CPU, since the core hashes, saves and heals NumPy views of the live state.

## Decision

The core's arrays are a pinned mirror of the device's tensors. `DeviceBackend` refreshes it only when the core asks for a hash, so
a replay of many updates copies it once, and an ordinary step copies it on a second stream behind the next forward pass.
Every write of the core to the mirror is followed by a load of the device.

The mirror alone proves nothing about the device: an earlier prototype that verified only the mirror saved a flipped weight bit on
all groups. So each copy, in both directions, and the device's state after each computation are checked with a fingerprint.

## Fingerprints that were considered

None of the rejected ones was timed. They were rejected for what they miss.

| Option | Outcome |
|---|---|
| The sum of the 32-bit words | It misses every permutation, which is what a wrong offset or stride produces. |
| Words times odd keys, modulo 2^32 | Two flips of a word's top bit cancel, so it misses the negation of an even number of float32 values. |
| 64-bit words times odd keys, modulo 2^64 | The same for float64. |
| Row sums and column sums | They need no temporary tensor, but miss changes at the corners of a rectangle. |
| 32-bit words times 32-bit keys, summed in 64 bits | Chosen. It is a universal hash, and needs only `mul` and `sum` on the device. |

The chosen one writes and reads a temporary of twice the data, so it moves five times the bytes that a fused kernel would.
A fused kernel would be specific to one kind of device.

## Smaller decisions

- The optimizer's state has preallocated slots. On the CPU, untouched pages cost nothing, but on a device the first step would hold
  the state twice. The slots' storages are therefore resized to zero during the step that creates their entries.
- Staging buffers come from torch's pinned allocator for each copy. It reuses a buffer only after its copy, which removes one
  wait that the adapter would otherwise own. It rounds sizes up to a power of two, so the mirror packs its tensors into such slabs.
- A gradient that was copied in the backward pass is checked at submission by its fingerprint on the device, not by a second copy.
- The launcher keeps `LOCAL_RANK` as the rank within its group. Making it unique would have given every framework its own device
  for free, but breaks scripts that download data where it is 0. `select_device` uses the member's index on the machine instead.

## Removing each wait

Each row is one edit of the source, with the first test of `tests/device` that then failed on the emulated device.

| Removed | Failing test |
|---|---|
| The copy stream's wait for the computation | `test_mirror_follows_the_device_and_loads_it` |
| The host's wait for an event | The same |
| The event's position on the copy stream, by recording it on the current one | The same |
| The reference to a download's sources | The same |
| The wait for a load of the device | The same |
| That wait and its comparison | `test_host_must_wait_for_each_copy` |
| The wait for the mirror before a hash | `test_mirror_is_copied_once_per_hash_and_behind_the_next_computation` |
| The wait for the mean's upload | `test_training_equals_a_plain_loop` |
| The wait for the state's fingerprint | The same |
| A bucket's wait for its copy in the backward pass | The same |
| The wait for the remaining gradients at submission | The same |
| The gradient stream's call of a bucket's wait | `test_gradients_leave_once_and_during_the_backward_pass` |
| The training thread's wait for the mirror before an abort | `test_abort_waits_for_the_copy_of_the_update_that_it_undoes` |

The last edit first passed all tests of one process, since a job of one group finishes each copy inside the update. Its test was added for that.
The job with faults also proved less than its name: it rolled back only to step 0, and the group with the empty disk still had its
launcher's saved copy. A second job now requires state bytes from the peers, and rolls back to a checkpoint of trained state.

## Not measured

No GPU was available, so the step has no timing. The emulated device's times mean nothing, since its copies are `memcpy` calls.
The host still copies each gradient byte twice outside the all-reduce: from pinned memory into the core's buffer, and the mean back
into pinned memory. The mean's upload overlaps no computation. These are the first things to measure on a GPU.

## Wrong guesses

- The first comparison with a plain loop failed in step 1, and the order of the all-reduce's sum was suspected. The cause was the
  thread count: the emulated device runs the CPU's bfloat16 kernels, and the plain loop had 32 threads.
- `tensor[5, 5] = 0` did not corrupt a copy in progress on the emulated device. It is a copy itself, which stayed in its queue.
- A test with DDP hung in some runs before it created its Replica. It built the list of backends from a set, and two ranks
  that name them in different orders wait for each other.
- On the emulated device, `Module.to` replaces the parameter objects, which Accelerate's `prepare` does not expect. The test sets
  `torch.__future__.set_swap_module_params_on_conversion`.
