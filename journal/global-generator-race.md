# The library's threads drew from the program's generator

**Found by.** The model tester `clients`.

**Symptom.** After one fault, a stream with a shuffle buffer skipped and repeated about 3,000 of 19,200 items.

**Cause.** The jitter of reconnections and the choice of heal sources used the global `random` while the training
thread read the stream with it.

**Fix.** Both have private generators. No other module that runs in a member draws from a global one.

**Test.** `tests/member/test_global_generators.py`.
