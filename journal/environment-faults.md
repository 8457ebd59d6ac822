# Faults of a process's environment

Model testers ran jobs in containers and on misconfigured machines. Each fault below ended or stalled a healthy job.

| Fault | Effect | Decision |
|---|---|---|
| The launcher reaches its thread limit for 5 s. | An exception in one restart ended the launcher, its groups and its service. | A start that the kernel refuses is an ordinary failure with a backoff. The threads of `asyncio.to_thread` start with the launcher. |
| Each name lookup takes 5 s. | Every connection attempt timed out and discarded the lookup. | A result that took over 0.5 s is reused and refreshed in the background. Fast results are never cached, so a moved name is followed at once. |
| A member beside the service uses `--quorum localhost`. | It listened on loopback, and no other machine could heal from it. | It advertises its interface if the service's port is taken there too. A member that starts before such a service, without a launcher, still advertises loopback. |
| A restarted program hangs in an import. | Nothing supervised it, and the job stalled for over 30 minutes. | The launcher allows five times its slowest earlier start, at least 40 s, and doubles that after each timeout. A first start has no limit, since it may download a model. |
| `/dev/shm` has 64 MiB. | The loader's workers failed, and a valid batch was quarantined. | The member raises `ProgramRefusedError`, and the launcher gives up with the cause. |

**Failed attempt.** The loader first halved its prefetch depth after each lack of shared memory. With 14 MiB and batches of 4 MiB,
it still ran out at depth 0 in 4 of 6 runs. The likely cause is that each new forked worker inherits the mapping of the batch that the program holds.
A refusal does not depend on such timing.

**One group that never fails.** The launcher gave up only once every group had lacked shared memory. In a job of two groups, the first failure stalls
the other, which then loads no batch and cannot fail. The first group was restarted four times in 5 of 6 runs under load, always on the same batch.
A group is now given up after two such failures in a row. The first one is still restarted, since another program may have filled `/dev/shm`.

A custom `collate_fn` returns private memory, which torch moves in the queue's feeder thread. An error there drops the batch, and the
member hangs. The worker therefore moves the tensors itself.
