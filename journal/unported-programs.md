# The launcher fails a job whose program opens no Replica

**Problem.** Each group gets `RANK`, `WORLD_SIZE` and `MASTER_PORT`, so any torchrun script runs under `epochfence run --groups 2`. It trained two
unrelated models on the same samples, and the launcher exited with 0.

| Option | Assessment |
|---|---|
| A timeout for the first Replica | It ends the job early, but a correct program may tokenize a corpus for hours first. Any default is a guess. |
| Recognize `torchtitan.train` in the command, or observe `init_process_group` or an optimizer's step | It covers only known programs. A ported program calls `init_process_group` too, and may train a probe before its Replica. |
| Withhold the rendezvous variables until a Replica opens | Ported programs shard their model before they can create one. |
| **Fail when a group exits with 0, and none of its starts has opened a Replica** | It is a fact and not an estimate, for any program in any language. |

**Decision.** The exit decides. The evidence is the rank's program file, or the service's view of the group if a wrapper hides that file. The first
such exit stops the other groups, and the launcher exits with 2.

**Cost.** The error comes only at the end of the unported run, so a warning is logged after 60 s and then every 10 minutes. A ported program that exits early
because its result exists looks the same, and needs `--allow-no-replica`. A job of one group is not checked, since it has one model.
