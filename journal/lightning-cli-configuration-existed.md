# `LightningCLI` crashed in its second group

**Found by.** The model tester `connectors` (program-4).

**Symptom.** With `logger=false`, `SaveConfigCallback` found the first group's `config.yaml`, and raised.

**Cause.** Every group, and every restarted process, is global rank 0.

**Fix.** The strategy sets the callback's `overwrite`. The cost is that another run's file in that directory is overwritten too.

**Test.** `test_all_groups_may_save_the_configuration_of_lightning_cli` in `tests/frameworks/test_common_programs.py`. Its parser is a stub, since the tests lack jsonargparse.
