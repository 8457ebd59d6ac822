# A frozen machine's rank joined its replacement

**Found by.** The model tester `records` (wrong-1). With messages between ranks, 29 of 35 saved steps used other batches than they named.

**Cause.** A leader gave a vacant rank to any process with the right group and rank. The old rank had other `torch.distributed` peers.

**Fix.** `Join.start_id`. A leader refuses every rank whose id differs from its own, like a duplicate. The launcher draws an id for each start, or uses the round's id if
several launchers share the group. With `--restart-scope rank` it is empty, since such programs may not exchange messages. Without a launcher, the PyTorch adapter
puts a random id into the store of the default process group, and other programs can pass `start_id`.

**Rejected.** Deriving the id from `MASTER_ADDR` and `TORCHELASTIC_RESTART_COUNT`: nothing makes those equal on all nodes, and a false difference would stall a correct job.

**Remaining.** A NumPy program without a launcher that exchanges its own messages must declare `start_id`. Nothing else can know of its channels.

**Cost.** One field. Protocol 7, histories 5. A wrapper that passes on only listed variables must add `EPOCHFENCE_START_ID`.

**Tests.** `tests/scenarios/test_group_starts.py`, with a new invariant of the simulator, failed without the check. The random seeds still restart ranks one by one, so only that
scenario has start ids. `test_rank_of_a_duplicate_neither_joins_nor_drains_the_other_launchers_group` replaces the case of an older test that required the mixed group.
`tests/torch_adapter/test_start_id.py` covers the adapter. Both reproductions pass: 0 of 36 steps were wrong.
