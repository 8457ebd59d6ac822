# The forward hook on DDP broke pickles, stalled a group and missed passes

**Found by.** The model tester `tester-adapter`. `torch.save(model)` raised, a logging pass in `no_sync` on one rank all-reduced alone, and `model.forward(x)` let the ranks diverge by 0.1.

**Cause.** A module hook guessed from forward passes whether gradients were unreduced.

**Fix.** Hooks on the parameters' autograd nodes observe the backward passes, and are no part of the module. A pass is reduced if DDP's last forward pass was synchronized, or if
its reducer has a reduction in progress.

**Option that was rejected.** `require_forward_param_sync` alone is also false after a pass in `no_grad`, which may lie between a synchronized pass and its backward pass.

**Cost.** One Python call per DDP parameter and backward pass. It was within the 1.5 ms of noise of a 14 ms backward pass with 400 parameters, on a loaded machine.

**Tests.** `defer_through_forward_method`, `log_on_one_rank` and the two `evaluate_before_` cases in `test_list_rules.py`. Each also saves its model.
