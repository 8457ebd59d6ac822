# The holders write an export

**Problem.** One process fetched each rank in turn over the link of a member, whose all-reduce then delayed every group. In `benchmarks/upload_cost.py`, it cost up to 67% of the throughput.

| Option | Result |
|---|---|
| Upload the step, and let the exporter read it from the store | Rejected untried for periodic exports: the whole state still crosses the exporter's link. `export --checkpoint-url` does it on another machine. |
| Each holder writes its chunks into the safetensors files | Chosen. It shares the assignment and the pacing of uploads, and the files are byte for byte those of one writer. |

A holder opens only an existing file whose header names its state. A directory that is not shared therefore fails at once, and the exporter fetches as before, without an option.

Some mounts let one machine's write replace another's. The holders therefore verify in a second round, after all have written. A holder that was replaced may write late, which is harmless only because its bytes
are the same. For that reason a state with a transposed tensor is fetched, instead of being transposed in the file. A weights-only export is fetched because its checksum is one hash of all weights.

**Not measured.** The benchmark has no network file system, so the cost of this path on limited links is only inferred from that of an upload. Its two rounds do not overlap, so expect twice a holder's share.
