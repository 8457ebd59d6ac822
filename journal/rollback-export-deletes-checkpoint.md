# An export beside a rollback deleted the new history's checkpoint

The model tester `backup-upgrade` started a slow export just after `rollback`. All holders then deleted the checkpoint of
step 62 and the updates before it, and after a kill the job could not be rebuilt.

The export's lease kept the abandoned step 151 in every `Retain`, so lower steps seemed superseded. Those messages were queued
behind the deletion of the abandoned files, and the store listed its files only when it executed them. A `Retain` now applies
only to the files that exist when it arrives, and names no abandoned step. Tests: `tests/state/test_store.py` and
`tests/scenarios/test_abandoned_leases.py`.
