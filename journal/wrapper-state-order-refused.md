# `OrthoGrad` was refused unless its parameters were sorted

**Found by.** The model tester `adapter` (program-4).

**Symptom.** The Replica's constructor raised `its step changes attribute 'optimizer'`.

**Cause.** The trial compared the inner optimizer's state in insertion order, which a restore changes to the order of the names.

**Fix.** The comparison uses the order of `param_groups`. SPAM's second optimizer is a separate, open issue.

**Test.** `test_optimizer_wrapper_trains_like_a_plain_loop` in `tests/torch_adapter/test_known_programs.py`.
