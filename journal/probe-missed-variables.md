# The probe of updates missed samplers, tensors' attributes, shared values and outside modules

**Found by.** A model tester.

**How it showed.** A step hook read the epoch from `DistributedSampler.epoch`, an attribute of a parameter, a `multiprocessing.Value` or a buffer of the loss module.
The steps were saved. After a kill, every resume failed with `ReplayMismatchError`.

**Cause.** The search of [`UpdateVariables`](unreplayable-updates.md) skipped the instances of torch's classes, the `__dict__` of tensors,
the parameters and persistent buffers of every module, and whatever a library's property or method reads.

**Fix.** It follows all four.

- It reads the code of the getters that the hook names, and records the attributes that they name on that object. It does not evaluate a property: most have no setter,
  and Lightning's `global_step` would make every update a probe. It ignores the getters of an object with a thread's lock, since resetting a queue would lose a prefetcher's items.
- A probe gets a private copy of a ctypes object. Resetting the shared memory itself would show loader workers a wrong epoch, also if the hook only logs it.
- It copies at most 64 MiB of the modules outside the model, smallest tensors first, since a frozen teacher may not fit twice.

**Cost.** Nothing without a hook or a custom optimizer. With a hook, the comparison for 400 parameters takes 0.39 ms per update instead of 0.21 ms.

**Open.** The search cannot see through a weak reference, an extension type, a proxy or a library's method with arguments.
Probing every update would not help, since a probe must know what to reset. Only a replay in a second process would cover them.

**Test.** `tests/torch_adapter/test_hook_replay.py`: eleven further cases of `test_first_unreplayable_update_is_refused`, and `test_probe_changes_nothing_that_other_processes_and_threads_use`.
