# A hard-linked backup kept the reserve from freeing a full disk

The model tester `backup-upgrade` backed up a killed job with `cp -al`. The resumed member reused the linked reserve files,
whose deletion then freed nothing, and the service appended to the linked `incidents.log`. Both are now replaced if they have
another link. Tests: `tests/state/test_store.py` and `tests/monitoring/test_incident_history.py`.
