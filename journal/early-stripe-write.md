# The disk idled during the apply and the seal

With three groups of 4 GB on one disk of 2 GB/s, a step's stripes need 2 s. The write began only after
the apply (0.2 s) and the seal (0.2 s), and the next apply waited for the commit and the save.

A stripe's header needs the manifest, but its chunks do not, and the header's length is known. So the
chunks are written with direct I/O from the start of the apply, and the header and the only sync follow the seal.

| Option | Result |
|---|---|
| Seal and write before the apply | Not built. The seal reads the update twice, on the cores that Adam needs. |
| Write the chunks early in every step | Not kept as the rule. On tmpfs a write is a copy, which takes one of the apply's cores. |
| Write them early if the last write took 0.4 computations or more | Kept. |
| Write each chunk when the all-reduce has finished it | Not built. A repair can rewrite results, and a saturated disk is still busy with the previous step then. |

A trace shows the chunks being written during the apply, but the gain in step time was not measured by itself. The shared machine was
too loaded, and the idle one's disk slowed from steps of 2.6 s to 6 s within a run, with and without this change.
