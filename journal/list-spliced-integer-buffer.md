# A "first" buffer was spliced from several batches

**Found by.** The model tester `adapter` (wrong-7): 13 of 20 saved steps held a value that no batch had computed.

**Cause.** The sum keeps the largest of each piece, and all batches of a group had one priority.

**Fix.** With a fixed global batch, the priority comes from the batch index. The winner is then also independent of the lists. The update's format is unchanged, since a replay only tests the priority for zero.

**The same mistake elsewhere.** The changes of auxiliary state and the batch digests are one string each. A stream's cursor has several pieces, whose priority was its age and its stream's index.
Two loaders with streams of one index therefore spliced their cursors, and the update could fail to decode them. The priority now has the record's digest, and a record that has lost pieces is dropped.

**Cost.** None for buffers, and one hash of under 4 KiB per offered cursor.

**Tests.** `test_integer_buffer_has_the_values_of_the_lowest_batch`, and `test_cursors_of_two_loaders_are_not_spliced`.
