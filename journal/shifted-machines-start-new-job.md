# A resume on shifted machines started a new job

The model tester `history-check` resumed a job with its launchers in another order. Each data directory held the job under another
group's index, and a new job trained from step 1. Leaders reported those directories, but the recovery ignored a stored group
that had reported from elsewhere. It now stalls and names them, until they match or `recover --new-job` is run.
Test: `tests/scenarios/test_stale_views.py`.

Only rank 0 looked for such directories, so a new job still started if all leaders ran on new machines. Every rank now reports
them in its `Join`. Test: `tests/launcher/test_moved_ranks.py`.
