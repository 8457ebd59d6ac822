# One force dropped a saved step, and a replaced job's disk joined the new job

A review of the changed fault tests suspected both. `tests/scenarios/test_forced_losses.py` reproduced them.

## The force

After a power loss during a step's writes that also took two disks and the log, a forced job stalled for a second force. To avoid that,
a forced recovery let one restarted disk without the acknowledgement refute the step. If that disk was an old copy, the step had been saved.
Three reporting disks held its acknowledgement, and the force's text named neither them nor the step.

| Option | Result |
|---|---|
| Name the step in the first force, and drop it only if the reports show a missing chunk. | Not built. The service would have to derive the claims before its recovery, and later reports could change them. |
| Keep the claim. | Chosen. The job stalls with `step S may have been saved`. The current disk ends that without a loss, and a second force names the step. |

The scenarios with lost disks and a lost log can meet a partly written step, so their force has `drops_incomplete_step`. The checker still requires every saved step.

The witness cannot spare these scenarios their first force. Steps never write to the store, so its index is the same whether the three remaining
disks are current or old copies (`test_witness_cannot_replace_the_log_beside_two_empty_disks`).

## The disk

A disk that has synced proposals, but was never admitted, reports no job id. A later job refused it only while the disk's epoch number was the larger one,
and then admitted it with the other job's records. The service now also compares the job id of its epoch record. The simulated operator had been taught to
accept the refusal for the epoch number, which hid this; that exemption is removed.
