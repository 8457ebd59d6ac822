# The disk of a cordoned machine did not vote

**Found by.** Model testers, with pools in network namespaces. It is `pool/cordoned-disk-does-not-vote`.

**Symptom.** After a cordon and a power loss, the recovery waited for good for a group whose disk was connected.

**Cause.** A launcher voted only for its current position.

**Fix.** In a stall, the pool names in `AssignMachine.voting_groups` the groups whose newest known rank 0 directory is on a machine that has left them. That launcher runs a [voter](voters.md) on it.

Letting each launcher vote with all its old directories was rejected. A group has one voter, so an older disk could keep out the newest one, and the proofs tolerate only a few old disks. The pool's choice is the one that `restore_recorded_positions` already makes for a spare. It therefore also waits 30 s after a cold start, and the reproduction resumes after 34.6 s.

With a spare and without the service's log, the first version still stalled: the spare's empty disk displaced the voter before it had reported. A vacancy now waits up to 8 s while a recovery has such a voter. The simulator showed that only once its voter had the launcher's delay of 2 s. A replacement that had its position before the power loss, but was in no epoch, still displaces the voter and counts as a lost disk.

**Test.** `test_cordoned_disk_votes_after_a_power_loss` and `test_replaced_disk_of_a_cordoned_machine_does_not_vote`.
