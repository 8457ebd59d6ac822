# A step hook's probe copied an unrelated global

**Found by.** The model tester `tester-clients`. With a hook that calls `parameter.data.clamp_()`, a global corpus named `data` raised the peak memory from 705 to 1,462 MiB. It was a regression from 0.6.0.

**Cause.** Every name and string in the hook's code was looked up among its globals.

**Fix.** Only the operands of the instructions for globals are. Code that imports, or that names `globals`, `eval` or `sys`, keeps the wider search, since it may reach a global by any name.

**Test.** `test_only_a_global_that_a_hook_may_use_is_copied` in `tests/torch_adapter/test_hook_replay.py`.
