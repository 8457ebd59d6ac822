# A wrapper of two optimizers ignored its schedule

**Found by.** The model tester `adapter` (wrong-8). The inner optimizers kept a rate of 0.014 while `param_groups` showed 1.6e-05.

**Cause.** `load_state_dict` gives the inner optimizers new group dicts, and the Replica put the old ones back only into the wrapper's list.

**Fix.** It restores the groups of every optimizer that the wrapper reaches through attributes, lists and dicts. For any other structure, the constructor's trial now halves the rate after
the load, and refuses a wrapper whose loaded copy ignores that.

**Cost.** One walk over the wrapper's attributes per restore, and nothing per step.

**Tests.** `CombinedOptimizer` in `test_combinations.py`, and `test_wrapper_whose_load_detaches_its_groups_is_refused`.
