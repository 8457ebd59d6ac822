# An open bug of replaced machines

**Found by.** The model tester `second-check`. 0.4.0 has it, and no fix has been tried.

**Replacement from a copy.** Machine 1 freezes and is replaced from an earlier copy of its disk. Machine 2 freezes,
and the other two train and freeze. Machines 1 and 2 then save about 40 steps again. `membership._create_record`
sets `disk_epochs` only for empty disks. `tests/scenarios/test_known_replacements.py` shows it.
