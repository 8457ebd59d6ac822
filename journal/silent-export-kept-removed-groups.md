# A paused export kept a shrink's removed groups running

The model tester `closing-operator` paused an export and shrank the job. The removed group was still `surplus` 120 s later.

Its release waited for every lease from before the resize, and only a rollback timed the heartbeats of exports. The service
now records them for each lease, and no release waits for one that is silent for 60 s. The lease remains, so a resumed
export fails only if the remaining groups lack a chunk.

Test: `tests/scenarios/test_silent_exports.py`.
