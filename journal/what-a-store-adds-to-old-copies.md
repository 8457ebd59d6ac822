# What a store adds when machines are restored from copies

**Question.** The inventory called K127 to K130 fixable with a store. I ran each with a store, in the simulator or with scripted groups.

| Case | With a store |
|---|---|
| K127: a snapshot with memory | The job stalls if an upload has a later step. Otherwise it computes the steps again. |
| K128: the originals of replaced machines | As K127. When two of three groups were replaced while the store answered, that epoch went to the witness, and the originals stalled without a later upload too. |
| K129: an old log beside old disks | As K127, with four old disks of five. With two of three, it stalls even without a store. |
| K130: an empty service with the job's run id | The service continues the job, as without a store. |

A store therefore bounds the first three losses by the steps since its last upload. These runs needed no change of the product.

**Why they stay open.** In K129 no epoch changes, so the index, the log and the disks equal those of a power loss at the time of the copies. Only a write to the store in every step could tell them apart.
K127 and K128 have an epoch that the index lacks. Writing every epoch first would fence them, but each removal of a group would then wait for the store, and stall in its outage.
A write in the background only narrows the window, and adds a request that can time out and land later to every epoch change. I built neither.
In K130 the command, the run id, the store and the groups equal those after the loss of the service's disk, from which P7 requires a recovery. A new `--run-id` is the only evidence of a new job.

**Tests.** The three `test_store_shows_that_*` in `test_known_losses.py` pass with a later upload, and are expected failures without one.
