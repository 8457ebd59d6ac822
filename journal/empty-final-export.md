# An emptied final export is not replaced

The model tester `backup-upgrade` truncated the only file of a final export to 0 bytes. The next run wrote its export under
another name, named it, and exited with 2. That is intended: nothing shows whose export the directory was.
