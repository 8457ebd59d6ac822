# Errors of the status that stay open

These are K86, K87 and the rest of the false stalls on saturated links. Each has an expected failure. I confirmed the causes, and built no fix.

| Error | Why it stays |
|---|---|
| A stall once all heartbeats are about 3 s late | One current heartbeat with `is_receiving` already prevents it. Without any, the service's input equals that of a power loss in the all-reduce, whose stall it must report. |
| An older epoch after the loss of the service's disk | No remaining disk or process knows that the epoch has started. |
| The goodput after a rollback across a changed step time | It needs the training time at each retained checkpoint, which is a new format of the incident file. |
