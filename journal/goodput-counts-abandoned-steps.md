# Goodput counted the steps that a rollback abandoned

Known from the documents. A rollback was charged only its own duration. The training clock now records the abandoned steps of
each fork, at the usual step time, and goodput subtracts them. `training_seconds` still includes them, since it is a counter
and orders the copies of the clock. `incidents.log` has format 2. Test: `tests/monitoring/test_known_misreports.py`.
