# A member's SIGTERM ended all launchers of its group

**Found by.** Model testers, with pools in network namespaces. It is `pool/signal-ends-sibling-launcher`, and was a known issue with fixed indexes.

**Symptom.** A launcher that could not reach the service sent SIGTERM to its rank, or a scheduler signalled a member before its launcher. The group's other launchers exited with code 0.

**Cause.** The service confirmed such a drain like that of a command, and no launcher knew whose rank had been signalled.

**Fix.** The status says that a signal has drained the group, and the program file says which rank got it. Only that rank's launcher exits. An announcement through the rendezvous would not do, since a launcher without a service cannot make one. The cost is that `kill` of one member no longer ends the launchers of the group's other machines, for which there is `drain`.

**Test.** `test_signal_to_a_member_ends_only_its_own_launcher`.
