# Any optimizer, and collectives in the update

**Problem.** The adapter knew only flat tensors and numbers per parameter. SOAP, Kron and Shampoo keep lists and objects, 8-bit AdamW keeps
tensor subclasses, and schedule-free AdamW writes the weights in `eval()`. Sharded Muon runs collectives, but each rank replayed alone.

## The state

The core needs a layout that is fixed before step 0, and a lazily created state has none.

| Option | Assessment |
|---|---|
| Serialize `state_dict()` into one array in every step | It doubles the state, copies it per step, and leaves an export without tensor names. |
| Teach the flat layout about lists | It misses objects, counters in attributes and wrappers. |
| Step a copy twice, give each tensor a slot, and keep the structure as JSON (built) | The optimizer works in the slots. Only a tensor that each step replaces is copied. |

The flat layout is tried first, since stored jobs have it and it is cheaper per step. The trial copies the whole optimizer, because the
reference Muon assigns parameters to ranks by index. If a trial step changes an attribute, a second copy loads the first one's state, and both
must compute the same next step. That accepts a lazy initialization and refuses a flag that changes the arithmetic.

Of the 131 optimizers that pytorch-optimizer 4.1.2 lists without bitsandbytes, Q-GaLore and torchao, 18 fail in a plain loop with default
arguments on a small model. Of the others, 92 use the flat layout and 17 the new one, and all of those reproduced their checksums through aborted steps and heals.
EmoFact and SaRA are refused for attributes outside their `state_dict()`. Nero and LoRARite change their layout after the trial.
The 8-bit AdamW of bitsandbytes 0.51 and the compiled 8-bit and 4-bit AdamW of torchao 0.18 passed the same comparison.

**Wrong guesses.**

- The first version pointed the optimizer's own tensors at the slots. A tensor that is also a cached constant, such as a quantization table,
  would then have been zeroed by a rollback to step 0, on all groups alike. The optimizer now loads the slots instead.
- The first design stored a digest of the copied tensors. A healed process has no copies, so its checksum would have differed.
- torch's `load_state_dict` rounds state to its parameter's dtype. It is called only for a class with its own `state_dict`, and its result is verified.
- Calling `train()` after `eval()` does not restore a schedule-free optimizer's weights exactly, so `use_saved_state` keeps a copy.

## Collectives

Ranks choose their bases independently, and a cancelled heal stops them at different steps. A collective then hangs, or pairs two steps.

| Option | Assessment |
|---|---|
| Compare the step through the program's process group before each replay | A cancelled rank never enters that collective, so its siblings hang in it. |
| Always heal from the snapshot | It does not order cancellations, and a short absence costs a whole copy. |
| The leader grants each update once all ranks hold it (built) | Commands have one order on all ranks, so a grant precedes or follows a cancellation everywhere. |

If the ranks request different steps, all return to the snapshot. The cost is one round trip to the leader and one checksum per replayed
update, so it applies only to groups of several ranks whose update runs a hook or an optimizer that is not elementwise. It was not measured.

**Open.** An epoch of one group applies each update until two results agree. After a flipped bit, one rank applies it once more than its
siblings, and its collective blocks until the progress timeout restarts the group.

**Tests.** `tests/torch_adapter/test_state_dict_optimizers.py`, `tests/torch_adapter/test_optimizer_jobs.py` and `tests/member/test_collective_updates.py`.
