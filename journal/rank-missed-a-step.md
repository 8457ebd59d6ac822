# A rank missed a step after a reset connection

A model tester reset the connection between two ranks. Rank 0 got a `Compute` that rank 1 never received, so
the program's buffered messages between them shifted by one, and wrong gradients were saved. The reset also
removed the healthy group. A leader took a closed connection for the rank's exit, and a new one repeated nothing.

Both sides now count their messages (`group/links.py`). A leader keeps each command until a heartbeat confirms
it, and resends the rest to the same process, even after it has declared that rank lost. A rank resends its
last 64 replies, so it needs no confirmation; a larger gap removes the group as before. A leader whose probe
finds the rank's port open waits 1 s for the new connection. The rank no longer cancels its all-reduce, since
a resent `Apply` needs the update.

Tests: `tests/member/test_rank_links.py`, `tests/scenarios/test_known_omissions.py`.
