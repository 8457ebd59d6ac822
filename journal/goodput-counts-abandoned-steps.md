# Goodput counted the steps that a rollback abandoned

Known from the documents. A rollback was charged only its own duration. The training clock now records the abandoned steps of
each fork, at the usual step time, and goodput subtracts them. `training_seconds` still includes them, since it is a counter
and orders the copies of the clock. `incidents.log` has format 2. Test: `tests/monitoring/test_known_misreports.py`.

The model tester `batch-check` showed that this estimate is off if the step time has changed: 0.90 instead of 0.70. An exact
value needs the training clock of each restore point. That is open, as an expected failure in the same file.
