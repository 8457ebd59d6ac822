# An export ignored its timeout while sources were silent

- **Found:** The model tester `operator-tools`.
- **Symptom:** `export --timeout 5` took 26 s behind a firewall that dropped packets to the members.
- **Cause:** The timer started only once the fetcher had given up on every source.
- **Fix:** It also runs while a fetch receives no bytes, and the error names the members' addresses.
- **Cost:** A source that needs longer than `--timeout` for one answer fails the export.
- **Tests:** `tests/healing/test_export_timeout.py`.
