# Several addresses hid a shared machine

**Found by.** The model tester `dataplane` (loss-2). With `--interfaces`, seven groups on three machines used the erasure code, and one lost machine destroyed saved steps.

**Cause.** The service took an address for a machine. Containers on one node had the same effect without the option.

**Fix.** Each rank reports its kernel's boot id and its network namespace. `list_machines` uses the kernels; if all are equal, the namespaces; and if those are too, the addresses.
The choice of the code, the stripe order and the check for chunks on one machine use it.

**Options.** The launcher's id misses several launchers on one machine. The boot id alone is equal on virtual machines that were cloned with their memory, which would have been worse than
0.6.0. A path of kernel, namespace and address in `order_by_domain` is the most exact, but triples its columns. If only some machines are clones, they count as one, which keeps copies.

**Other uses of addresses.** The export's rounds and the fetcher ask which ranks share a link, for which the address is right. Incidents only show it.

**Cost.** About 40 bytes per rank in each Report. Jobs with several containers per node now write three copies, as documented.

**Test.** `tests/scenarios/test_shared_machines.py`; three cases failed without the fix. The reproduction resumes.

**A regression.** The model tester `tester-drains` found that no member started with `/proc` mounted `subset=pid`. Such a member now reports no id, and its address stands for its machine.
