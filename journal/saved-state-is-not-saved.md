# `use_saved_state` yielded states that no step had saved

**Found by.** The model testers `core-record` and `reports`.

**Symptom.** Before the loop, a restarted process got its own random weights with index -1. After an interrupted
replay it got a half-updated state. In a signal handler the call deadlocked.

**Cause.** It only waited for the outcome of an applied update.

**Fix.** It raises before the process has joined, while its position is invalid, and inside a task that changes the
state.

**Cost.** A program that evaluated this way before its loop must move that call.

**Test.** `tests/member/test_program_calls.py`.
