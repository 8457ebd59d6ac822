# A fast learner lost its updates after a long copy

The model tester `storage` saw a learner that replayed 27 updates/s, in a job of 17 steps/s, repeat its 40 s copy.

Sources keep a bounded log because learners spool updates as they are saved. But the learner stopped spooling to its
disk at its first replayed update, so the updates that were saved during the replay were deleted before it fetched them.

It now also spools during the replay, once an update is 64 steps old. The spool is limited to twice the backlog at the
start of the replay, so a learner that is slower than the job cannot fill the disk, and its files are freed 1 GiB at a
time. Test: `test_updates_are_spooled_during_a_long_replay`.
