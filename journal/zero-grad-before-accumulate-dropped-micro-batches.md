# `zero_grad()` before `accumulate` dropped all micro-batches but the last

The model tester `gradient-check` called `optimizer.zero_grad()` before `with accelerator.accumulate(model)`. Without a fault,
the weights silently ended 3.3% of their norm from DDP's, also with 0.4.0. Accelerate updates `sync_gradients` on entering
`accumulate`, so that call clears before a step's first micro-batch. The training loader updated it before yielding the batch,
so the call cleared before the last one. `if accelerator.sync_gradients: model.zero_grad()` did the same.

The flag now says whether the batch is a step's first, until `accumulate`, `backward` or `optimizer.step()`. The last two keep
a job without `accumulate` accumulating. Once such a job has called `backward`, its `sync_gradients` is as before.

Cost: until then it cannot be told from a script with `accumulate`, so it reads True in its process's first micro-batch, as in
plain Accelerate. A `zero_grad()` inside `accumulate` and before `backward` still drops micro-batches, as it does there.

The model tester `accumulate-check` found three regressions: manual accumulation with `loss.backward()` read False in the last
micro-batch, a `backward` before `accumulate` changed the flag's meaning within a step, and `continue` on the first micro-batch hid
the True. The flag is now True until the step's first `accumulate`, and one `accumulate` decides its meaning for good. A script
without one is recognized at its first `backward` or last micro-batch.

Test: `tests/frameworks/test_accelerate_accumulation.py`.
