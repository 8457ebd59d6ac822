# A launcher exited if its service was killed before it listened

The model tester `quorum-check` saw launcher 0 exit with 1 once. Every end before the first listen counted as a configuration
error. SIGKILL now causes a restart. Test: `tests/launcher/test_service_start.py`.
