# A truncated export counted toward `--keep`

The model tester `backup-upgrade` read it in `export_periodically`, which checked only the header of rank 0. It now counts and
deletes only exports whose files are all complete. Test: `tests/healing/test_export_directory.py`.
