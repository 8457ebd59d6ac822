# A wrapper without `Optimizer.__init__` crashed the Replica's constructor

**Found by.** The model tester `tester-adapter`, as a lead. `pytorch_optimizer.Lookahead` raised `AttributeError`, also on 0.6.0.

**Cause.** That class creates only the tables of its step hooks, and the Replica also registers a hook of `load_state_dict`.

**Fix.** The Replica creates the missing table. It costs nothing per step.

**Test.** `test_wrapper_that_omits_the_base_constructor_trains`, which compares two stages with a plain loop.
