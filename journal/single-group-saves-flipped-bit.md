# An epoch of one group saved a flipped bit

The model tester `known` reproduced this documented limit. After one flip during an update, the job could not
restart, and learners exited or repeated their heal. Only a comparison between groups verified an update.

Such an epoch now applies each update to the saved copy until two results agree, at most four times. It first
verifies that copy, since a restore from a corrupt one would lose the intact state. That costs one more
update, one restore and three more hashes of the state per step. A stuck bit gives equal results, and is still
saved.

Test: `tests/member/test_single_group.py`.
