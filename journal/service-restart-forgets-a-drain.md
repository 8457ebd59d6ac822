# A restart of the service forgot a drain

- **Found:** The model tester `operator-tools`.
- **Symptom:** A group kept training although `drain` had said that the drain continues.
- **Cause:** Only the service's memory held the request.
- **Fix:** The service sends `PendingDrain` to the group's leader, which repeats it in each session
  until it is cancelled.
- **Cost:** One message type. The request still ends with the group's process.
- **Tests:** `tests/scenarios/test_drains.py`.
