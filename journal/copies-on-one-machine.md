# One machine could hold all three copies of a chunk

The model tester `known` inferred this from [heal-restarts.md](heal-restarts.md). Neighbors in the stripe order are a
third of the job apart, so with 12 groups dealt round-robin to 4 machines, groups 0, 4 and 8 share a chunk and a machine.

The service now sorts the holders by the host of their rank 0 before it spreads them. The order is unchanged for
consecutive numbering, and the formats are unchanged. A machine with about two thirds of the groups can still hold all
copies. Test: `test_no_machine_holds_all_copies_with_round_robin_numbering`.
