# The dashboard and the status showed misleading values

**Found by.** A model tester of 0.4.0, in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| A negative step time after a rollback | The chart divided by a negative step difference. | That interval has no step time. |
| A throughput after the end | The last rate stayed until a commit was overdue. | An ended run has none. |
| "The service has exited", with only the browser offline | A failed request does not tell which side is gone. | The note names both causes. |
| The host that caused all lost time was not listed. | The five hosts were chosen by faults first, and a stall is none. | The host with the most lost time is always among them. |
| `status` listed an incomplete checkpoint like any other. | Only the page read `is_incomplete`. | It is marked. |

**Test.** `tests/monitoring/test_displayed_values.py`. `test_known_misreports.py` has the cases that remain.
