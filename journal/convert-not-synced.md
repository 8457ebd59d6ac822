# `convert` did not sync its output

The model tester `backup-upgrade` found empty files in a disk image taken 7 s after the command. It now syncs them before the
rename, and the parents after it. Test: `tests/torch_adapter/test_generation_config.py`.
