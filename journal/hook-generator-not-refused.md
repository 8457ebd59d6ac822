# A step hook's own generator made saved steps unreachable

**Found by.** The model tester `adapter-programs`.

**Symptom.** A hook added `torch.randn(..., generator=generator)`. Two groups saved steps, and after a kill every replay had another checksum.

**Cause.** The guard of hooks tracked tensors and counters, but no generators.

**Fix.** A draw is refused if its generator was used in an earlier update, still has the state of this update's start, and no saved
tensor holds that state. That is in the second update that draws. It is an `unsaved change`, which ends the launcher: with a plain error,
each restart saved one more step, with the first step's noise.

The model tester `hook-check` found that a hook that only logs a random sample was refused. Now the hook must also write a saved tensor.

**Open.** NumPy's and Python's generator objects are not visible to the guard. They count as a program's own variables.

**Test.** `tests/torch_adapter/test_hook_generators.py`. A job of one group, as there, used to refuse the update as not deterministic.

The model tester `hook-check` showed that a hook which assigns `parameter.grad` escaped this refusal, since only in-place writes counted.
A replaced storage now counts too. Test: `test_hook_that_assigns_noisy_gradients_is_refused`.
Counting it for a hook's own counter refused a hook that only logs that count, and listed all tensors in each call, as `callback-check` showed.
That tester also showed that dropping a gradient or setting a rate escaped. Both count now.

**Cost.** The model tester `late-fix-check` showed that a hook is also refused if it draws only for a log and sets a deterministic rate.
The check cannot see where a drawn value goes, and the error's advice applies.
