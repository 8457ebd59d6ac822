# A step hook that read the framework's step could not be replayed

**Found by.** The model tester `adapter-programs`.

**Symptom.** An average whose decay depends on `global_step` trained without a warning. After a kill of all groups, each raised `ReplayMismatchError`.

**Cause.** Replays run before the integration sets the framework's counters.

**Fix.** Each update runs with the step and the epoch that precede it, in all three integrations.

**Test.** `tests/frameworks/test_step_hooks.py`.
