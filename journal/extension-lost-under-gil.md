# `extend_deadline` was lost if its block held the GIL

**Found by.** The model tester `service`.

**Symptom.** A native call of 40 s inside `extend_deadline(600)` was killed as hung.

**Cause.** Only the next heartbeat carried the extension, and it needed the GIL.

**Fix.** The block begins once a heartbeat has been sent.

**Cost.** One heartbeat per block, and twice as many from the leader during it.

**Test.** `tests/member/test_program_calls.py`.
