# Loading an export into another sharding

The earlier join held every rank's weights and built whole tensors, so it served only unsharded models.
With optimizer state, each rank would have needed the whole group's state in memory.

A shard is one index range per axis, also under `fully_shard` with tensor parallelism. So a rank now
copies the overlap of each exported shard with its own, with one file in memory at a time. It assembles
into new arrays, so that an error leaves the model unchanged.

The cost is that every rank reads every file, unless the sharding equals the job's. That time was not
measured, and no other option was built.
