# A list lost the gradients that `no_sync` had deferred

**Found by.** The model tester `adapter` (wrong-7).

**Symptom.** A loop with `accumulate=True` synchronized its ranks only in its list's last batch. With DDP, the ranks' weights differed by 0.184 after 6 steps.
With FSDP2, all batches got the last batch's weight.

**Cause.** The Replica takes and clears `grad` after each batch, so the last pass had nothing of the earlier ones to reduce.

**Fix.** `DeferredReductions` completes the reduction whenever the Replica takes a gradient, in every mode. For DDP it runs an empty backward pass through DDP's own
reducer, and for FSDP2 it calls `post_backward`, as torch's pipeline stages do. A new step also drops what FSDP holds of an abandoned one, which used to reach the next update.

**Options that were rejected, without a trial.** A refusal would stop a pattern that every DDP tutorial has. An all-reduce of our own would sum in another order than DDP's buckets,
so `--reproducible` would depend on which batch is a list's last. Forcing `require_backward_grad_sync` would also reduce each micro-batch inside a batch, and break `autograd.grad` in `no_sync`.

**Still refused.** `static_graph=True` counts each hook's calls, and `set_requires_all_reduce(False)` leaves a buffer without a layout.

**Cost.** A list reduces within its group once per batch, as it did without `no_sync`. The scan of FSDP2 takes 0.4 ms per step for 400 parameters in 41 modules, on a loaded machine.

**Tests.** `test_combinations.py` (DDP and FSDP2), `test_reproducible_ddp_is_independent_of_the_lists` and `abandon_deferred_gradient` in `test_list_rules.py`.
