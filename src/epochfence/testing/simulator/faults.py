"""Random faults. The seed picks the kinds and their weights, within the fault model."""

from collections.abc import Callable, Sequence
from functools import partial

from epochfence.protocol.rank_messages import Compute
from epochfence.protocol.records import BatchFault, LogRecord
from epochfence.protocol.service_messages import Leave, Stop
from epochfence.testing.simulator.data_model import Disk
from epochfence.testing.simulator.job import Job
from epochfence.testing.simulator.member import MemberProcess
from epochfence.testing.simulator.service import ServiceProcess
from epochfence.testing.simulator.world import Action, Process


def corrupt_member(member: MemberProcess, subject: str) -> None:
    match subject:
        case "weights":
            member.flip_state_bit()
        case "optimizer":
            member.has_corrupt_optimizer = True
        case "update":
            member.has_corrupt_update = True
        case _:
            raise ValueError(f"{subject=} is not weights, optimizer or update")


class FaultInjector:
    def __init__(self, job: Job) -> None:
        self._job, self._world, self._random = job, job.world, job.world.random
        self._undo_actions: dict[int, Action] = {}
        self._old_disks: dict[int, list[Disk]] = {}
        self._next_fault_at = 0.0
        self.fault_count = 0
        self.is_active = True
        self._world.exit_loss_probability = self._random.choice((0.0, 0.5))
        # This fault outlasts `stop_faults`, and must stall a reproducible job.
        if self._world.seed % 11 in (5, 10) and not job.settings.reproducible:
            is_fatal = self._world.seed % 11 == 5
            job.bad_batches[self._world.seed % 23] = "exited" if is_fatal else "non_finite"
            job.on_bad_batch = self._schedule_restart if is_fatal else None
        self._loses_service_disks = self._random.random() < 0.85
        if self._random.random() < 0.4:
            self._world.schedule_action(self._random.uniform(0.0, 2.0), self._back_up_disks)
        faults: list[Callable[[], None]] = [
            self._kill_member,
            self._kill_group,
            self._kill_many_groups,
            self._pause_process,
            self._hang_trainer,
            self._partition_hosts,
            self._partition_link,
            self._reset_connection,
            self._reset_collectives,
            self._crash_service,
            self._crash_service_in_broadcast,
            self._start_second_service,
            self._lose_all_power,
            self._lose_group_disks,
            self._fill_disk,
            self._flip_state_bit,
            self._crash_after_reduce,
            self._poison_gradient,
            self._withdraw_gradients,
            self._drain_group,
            self._end_loop,
        ]
        self._faults = self._random.sample(faults, self._random.randint(1, len(faults)))
        if len(job.services) > 1:
            # A fork needs several of these in a row, so half of these seeds have few other faults.
            other_count = self._random.choice((self._random.randint(0, 2), len(faults)))
            self._faults[other_count:] = [self._move_groups, self._interrupt_takeover]
        if job.has_file_copies:
            self._faults.append(self._copy_intact_disks)
        if job.has_aggregators:
            self._faults += [self._fail_aggregator] * len(self._faults)
        if job.has_service_aggregators:
            self._faults += [self._fail_service_aggregator] * len(self._faults)
        if job.has_store:
            self._faults += [self._fail_store, self._stop_job]
        self._weights = [self._random.random() for _ in self._faults]
        self._mean_gap_seconds = self._random.choice((0.1, 0.2, 0.6, 0.6, 1.5, 1.5))
        # Half of the seeds begin their faults before step 0 can be saved.
        first_delay = self._random.uniform(0.0, self._random.choice((0.35, 1.5)))
        self._world.schedule_action(first_delay, self._inject_fault)
        self.has_operations = self._world.seed % 7 >= 3
        if self.has_operations:
            self._schedule_operation()

    def _fail_aggregator(self) -> None:
        leaders = (member.leader for member in self._job.iter_members() if member.leader)
        if aggregators := [leader.aggregator for leader in leaders if leader.aggregator]:
            aggregator = self._random.choice(aggregators)
            seconds = self._random.choice((0.0, 0.2, 0.45, 3.0))
            self._world.log_event("AGGREGATOR FAULT", seconds)
            if seconds:
                aggregator.pause(seconds)
            else:
                aggregator.kill()

    def _fail_service_aggregator(self) -> None:
        if not (live := [each for each in self._job.service_aggregators.values() if each.is_alive]):
            return
        aggregator = self._random.choice(live)
        kind = self._random.choice(("kill", "pause", "partition"))
        self._world.log_event("AGGREGATOR FAULT", (aggregator.name, kind))
        if kind == "kill":
            aggregator.kill(is_silent=self._random.random() < 0.3)
        elif kind == "pause":
            aggregator.is_paused = True
            self._schedule_undo(aggregator.resume)
        else:
            hosts = self._get_hosts()
            others = self._random.sample(hosts, self._random.randint(1, len(hosts)))
            aggregator.host = aggregator.name  # Its leader keeps its links.
            pairs = {(aggregator.host, other) for other in others}
            self._block_pairs(pairs if self._random.random() < 0.5 else {p[::-1] for p in pairs})

    def _fail_store(self) -> None:
        store = self._job.store

        def restore_store() -> None:
            store.is_down, store.timeout_probability = False, 0.0
            store.unreachable_hosts.clear()

        kind = self._random.choice(("outage", "timeouts", "partition"))
        self._world.log_event("STORE FAULT", kind)
        store.is_down |= kind == "outage"
        store.timeout_probability = 0.5 if kind == "timeouts" else store.timeout_probability
        if kind == "partition":
            processes = (*self._job.iter_services(), *self._job.iter_members())
            store.unreachable_hosts |= {p.host for p in processes if self._random.random() < 0.5}
        self._schedule_undo(restore_store)

    def _stop_job(self) -> None:
        """Drain all groups, so that the other faults meet a seal."""
        groups = list(range(len(self._job.members)))
        for group in groups:
            self._job.operator.drain_group(group, force=True)
        self._schedule_undo(partial(self._job.operator.restart_processes, groups))

    def _schedule_operation(self) -> None:
        delay = self._random.uniform(0.0, self._random.choice((1.0, 3.0, 6.0)))
        self._world.schedule_action(delay, self._bind_while_active(self._start_operation))

    def _start_operation(self) -> None:
        """Resize or roll back, often with a fault in the next proposal or epoch start."""
        job, random, operations = self._job, self._random, self._job.operations
        self._schedule_operation()
        if not job.invariants.saved:
            return
        if random.random() < 0.5:
            operations.cancel_commands()
        started = [group for group in sorted(operations.released_groups) if random.random() < 0.2]
        rollback = operations.choose_rollback(random.randrange(len(job.services)))
        if rollback and random.random() < 0.6:
            operations.send_command(rollback)
        else:
            operations.prepare_growth(resize := operations.choose_resize())
            operations.send_command(resize)
            started += range(job.size.group_count, resize.group_count)
        for group in started:
            self._schedule_undo(partial(operations.start_group, group))
        job.on_operation = self._interrupt_operation if random.random() < 0.5 else None

    def _interrupt_operation(self) -> None:
        self._job.on_operation = None
        (fault,) = self._random.choices(self._faults, self._weights)
        fault = self._random.choice((fault, fault, self._crash_service_in_broadcast))
        self._world.log_event("FAULT IN OPERATION", fault.__name__)
        self.fault_count += 1
        delay = self._random.uniform(0, 8) * self._world.draw_delay()
        self._world.schedule_action(delay, self._bind_while_active(fault))

    def _inject_fault(self) -> None:
        if not self.is_active:
            return
        (fault,) = self._random.choices(self._faults, self._weights)
        self._world.log_event("FAULT", fault.__name__)
        self.fault_count += 1
        fault()
        # A second fault often follows within the reaction to the first.
        gap = self._random.expovariate(1 / self._mean_gap_seconds)
        if self._random.random() < 0.3:
            gap = 5 * self._world.draw_delay()
        self._world.schedule_action(
            max(gap, self._next_fault_at - self._world.now), self._inject_fault
        )

    def _schedule_undo(self, action: Action) -> None:
        key = self._random.getrandbits(60)
        self._undo_actions[key] = action
        delay = self._random.choice((0.05, 0.5, 2.0, 6.0)) * self._random.uniform(0.5, 1.5)
        self._world.schedule_action(delay, lambda: self._undo_actions.pop(key, lambda: None)())

    def stop_faults(self) -> None:
        self.is_active = False
        self._job.on_broadcast = self._job.on_operation = None
        self._job.operations.cancel_commands()
        self._world.blocked.clear()
        self._world.exit_loss_probability = 0.0
        while self._undo_actions:
            self._undo_actions.pop(next(iter(self._undo_actions)))()

    def add_bad_batches(self, first_index: int) -> bool:
        """Make up to three adjacent batches fail. Return whether another fault will coincide."""
        job, random = self._job, self._random
        kinds: list[BatchFault] = ["exited", "non_finite", "hung"]
        kinds = random.choices(
            random.sample(kinds, random.choice((1, 1, 2))), k=random.randint(1, 3)
        )
        job.bad_batches.update(enumerate(kinds, first_index))
        companions = [
            self._crash_service,
            self._crash_service_in_broadcast,
            self._partition_hosts,
            self._partition_link,
            self._reset_connection,
            self._pause_process,
            self._kill_member,
            self._lose_all_power,
        ]
        if "hung" in kinds:  # A hang in the first computations of most groups takes 30 minutes.
            companions = [self._crash_service, self._partition_link, self._reset_connection]
        companion = random.choice(companions) if random.random() < 0.7 else None
        self._world.log_event("BAD BATCHES", (first_index, kinds, companion and companion.__name__))
        triggers = [*[False] * random.randrange(3), True]

        def inject_companion(_: MemberProcess) -> None:
            if companion and triggers and triggers.pop(0):
                self.fault_count += 1
                delay = random.uniform(0, 8) * self._world.draw_delay()
                self._world.schedule_action(delay, companion)

        job.on_bad_batch = inject_companion
        return companion is not None

    def destroy_groups(self, groups: list[int]) -> None:
        """Remove `groups` and their disks permanently, usually together with the services."""
        job = self._job
        self._world.log_event("DESTROY", groups)
        job.operator.destroyed_groups.update(groups)
        for group in groups:
            job.power_off_group(group)
            job.erase_disks(group)
        if self._loses_service_disks and self._random.random() < 0.8:
            for service in job.iter_services():
                service.kill(is_silent=True)
            for log in job.service_disks:
                log.clear()

    def _choose_member(self) -> list[MemberProcess]:
        members = list(self._job.iter_members())
        return self._random.sample(members, min(1, len(members)))

    def _kill_members(self, members: list[MemberProcess], *, is_silent: bool) -> None:
        for member in members:
            self._world.log_event("KILL", member.name)
            member.is_machine_off = is_silent
            member.kill(is_silent=is_silent)
            self._schedule_restart(member)

    def _schedule_restart(self, member: MemberProcess) -> None:
        self._schedule_undo(partial(self._job.start_member, member.group, member.rank))

    def _get_group(self, group: int) -> list[MemberProcess]:
        return [member for member in self._job.iter_members() if member.group == group]

    def _kill_member(self) -> None:
        self._kill_members(self._choose_member(), is_silent=self._random.random() < 0.3)

    def _kill_group(self) -> None:
        group = self._random.randrange(len(self._job.members))
        self._kill_members(self._get_group(group), is_silent=self._random.random() < 0.3)

    def _kill_many_groups(self) -> None:
        for _ in range(self._random.randint(2, len(self._job.members) + 1)):
            self._kill_group()

    def _pause_process(self) -> None:
        processes: list[Process] = [*self._job.iter_members(), *self._job.iter_services()]
        count = self._random.choice((1, 1, len(processes) // 2))
        for process in self._random.sample(processes, min(count, len(processes))):
            self._world.log_event("PAUSE", process.name)
            process.is_paused = True
            self._schedule_undo(process.resume)

    def _hang_trainer(self) -> None:
        for member in self._choose_member():
            member.is_hung = True
            self._schedule_undo(partial(self._end_hang, member, self._world.now))

    def _end_hang(self, member: MemberProcess, started_at: float) -> None:
        if member.is_alive and member.is_hung:
            seconds = self._world.now - started_at
            self._job.longest_hang_seconds = max(self._job.longest_hang_seconds, seconds)
        member.is_hung = False

    def _get_hosts(self) -> list[str]:
        groups = [f"group-{group}" for group in range(len(self._job.members))]
        return groups + [f"service-{index}" for index in range(len(self._job.services))]

    def _block_pairs(self, pairs: set[tuple[str, str]]) -> None:
        if self._random.random() < 0.7:
            pairs |= {pair[::-1] for pair in pairs}
        self._world.log_event("BLOCK", sorted(pairs))
        self._world.blocked |= pairs
        self._schedule_undo(partial(self._world.blocked.difference_update, pairs))

    def _partition_hosts(self) -> None:
        hosts = self._get_hosts()
        side = self._random.sample(hosts, self._random.randint(1, len(hosts) - 1))
        self._block_pairs(
            {(first, second) for first in side for second in hosts if second not in side}
        )

    def _partition_link(self) -> None:
        first, second = self._random.sample(self._get_hosts(), 2)
        self._block_pairs({(first, second)})

    def _assign_service(self, group: int, service_index: int) -> None:
        """Let `group` reach only one service, until it is assigned again."""
        self._world.log_event("ASSIGN", (group, service_index))
        self._job.start_service(service_index)
        for index in range(len(self._job.services)):
            pair = (f"group-{group}", f"service-{index}")
            if index == service_index:
                self._world.blocked -= {pair, pair[::-1]}
            else:
                self._world.blocked |= {pair, pair[::-1]}

    def _move_groups(self) -> None:
        """Divide the groups between the live services."""
        for group in range(len(self._job.members)):
            self._assign_service(group, self._random.randrange(len(self._job.services)))

    def _interrupt_takeover(self) -> None:
        """Groups move to the other service. One returns with an empty disk, and then more move."""
        job, random = self._job, self._random
        if job.invariants.last_epoch is None:
            return
        terms = [s.machine.get_status().term if s and s.is_alive else 0 for s in job.services]
        current = terms.index(max(terms))
        other = random.choice([index for index in range(len(terms)) if index != current])
        replaced, *others = random.sample(range(len(job.members)), len(job.members))
        # With `replaced`, this many groups are the smallest proof.
        proof_count = len(job.members) - job.settings.min_replicas

        def move_groups(moved: list[int]) -> None:
            for group in (replaced, *others):
                self._assign_service(group, other if group in moved else current)

        def replace_machines() -> None:
            if self._lose_disks(replaced, is_silent=True):
                self._assign_service(replaced, current)
                for rank in range(job.group_size):
                    job.start_member(replaced, rank)

        first_count = random.choice((0, random.randint(0, proof_count)))
        last_count = random.choice((proof_count, random.randint(0, len(others))))
        move_groups([replaced, *others[:first_count]])
        delay = random.uniform(0.0, 1.5)
        self._world.schedule_action(delay, self._bind_while_active(replace_machines))
        delay += random.uniform(0.0, 4.0)
        last_move = self._bind_while_active(partial(move_groups, others[:last_count]))
        self._world.schedule_action(delay, last_move)
        if random.random() < 0.7:
            self._next_fault_at = self._world.now + delay + random.uniform(0.0, 6.0)

    def _reset_connection(self) -> None:
        if self._world.endpoints:
            self._random.choice(self._world.endpoints).reset()

    def _reset_collectives(self) -> None:
        self._job.collective_reset_probability = 0.1
        self._schedule_undo(partial(setattr, self._job, "collective_reset_probability", 0.0))

    def _kill_service(self, service: ServiceProcess) -> None:
        job = self._job
        index = job.services.index(service)
        self._world.log_event("KILL", service.name)
        service.kill(is_silent=self._random.random() < 0.3)
        if self._loses_service_disks and self._random.random() < 0.6:
            log: list[LogRecord] = job.service_disks[index]
            del log[self._random.choice((0, self._random.randint(0, len(log)))) :]
        self._schedule_undo(partial(job.start_service, self._random.randrange(len(job.services))))

    def _crash_service(self) -> None:
        services = list(self._job.iter_services())
        for service in self._random.sample(
            services, min(len(services), self._random.randint(1, 2))
        ):
            self._kill_service(service)

    def _crash_service_in_broadcast(self) -> None:
        def crash_service(service: ServiceProcess) -> bool:
            if self._random.random() > 0.3:
                return False
            self._job.on_broadcast = None
            self._kill_service(service)
            companion = self._random.choice((self._kill_group, self._kill_many_groups, None))
            if companion:
                delay = 3 * self._world.draw_delay()
                self._world.schedule_action(delay, self._bind_while_active(companion))
            return True

        self._job.on_broadcast = crash_service

    def _bind_while_active(self, fault: Callable[[], None]) -> Action:
        return lambda: fault() if self.is_active else None

    def _start_second_service(self) -> None:
        self._job.start_service(self._random.randrange(len(self._job.services)))

    def _lose_all_power(self) -> None:
        self._kill_members(list(self._job.iter_members()), is_silent=True)
        for service in list(self._job.iter_services()):
            self._kill_service(service)

    def _back_up_disks(self) -> None:
        for group, disks in enumerate(self._job.disks):
            self._old_disks[group] = [disk.copy_disk() for disk in disks]
        repeat = self._bind_while_active(self._back_up_disks)
        self._world.schedule_action(self._random.uniform(0.0, 10.0), repeat)

    def _copy_intact_disks(self) -> None:
        """One group, or all, continue on file-level copies of their current disks."""
        groups = range(len(self._job.members))
        for group in groups if self._random.random() < 0.3 else [self._random.choice(groups)]:
            self._kill_members(self._get_group(group), is_silent=True)
            disk = self._job.disks[group][0] = self._job.disks[group][0].copy_disk()
            disk.is_copy = disk != Disk()

    def _lose_group_disks(self) -> None:
        group = self._random.randrange(len(self._job.members))
        self._lose_disks(group, is_silent=self._random.random() < 0.5)

    def _lose_disks(self, group: int, *, is_silent: bool) -> bool:
        """Return False, and do nothing, if the job has lost as many disks as it tolerates."""
        job = self._job
        is_released = group in job.operations.released_groups
        if job.invariants.disk_losses.tolerated_count <= 0 or is_released:
            return False
        ranks: Sequence[int] = range(job.group_size)
        if self._random.random() < 0.3:
            ranks = [self._random.choice(ranks)]
        members = [member for member in self._get_group(group) if member.rank in ranks]
        self._kill_members(members, is_silent=is_silent)
        old_disks = self._old_disks.get(group) or job.operations.released_disks.get(group)
        self._world.log_event("LOSE DISK", (group, ranks, "old" if old_disks else "empty"))
        for rank in ranks:
            job.replace_disk(group, rank, old_disks[rank] if old_disks else Disk())
        return True

    def _fill_disk(self) -> None:
        for member in self._choose_member():
            member.disk.is_full = True
            self._schedule_undo(partial(setattr, member.disk, "is_full", False))

    def _flip_state_bit(self) -> None:
        for member in self._choose_member():
            self._corrupt_state(member)

    def _corrupt_state(self, member: MemberProcess) -> None:
        corrupt_member(member, self._random.choice(("weights", "weights", "optimizer", "update")))

    def _crash_after_reduce(self) -> None:
        """Kill a member when it next applies an update. Often it, or another one, is corrupt.

        The corrupt member may also crash during its verification, together with the service.
        """

        def kill_member(member: MemberProcess) -> None:
            member.on_apply = None
            kill = partial(self._kill_members, [member], is_silent=False)
            member.schedule_action(self._world.draw_delay() / 2, self._bind_while_active(kill))

        def crash_with_service(member: MemberProcess) -> None:
            self._kill_members([member], is_silent=False)
            self._crash_service()

        def prepare_crash(member: MemberProcess, command: Compute) -> None:
            if not self.is_active:
                return
            # The gradient reads the state at the start of its computation.
            (victim,) = self._random.choice(([member], self._choose_member()))
            if self._random.random() < 0.7:
                self._corrupt_state(member)
                if self._random.random() < 0.5:
                    crash = self._bind_while_active(partial(crash_with_service, member))
                    member.on_verified = crash
            arm = partial(setattr, victim, "on_apply", kill_member)
            self._world.schedule_action(self._job.compute_seconds / 2, arm)

        for member in self._choose_member():
            member.on_compute = partial(prepare_crash, member)

    def _poison_gradient(self) -> None:
        for member in self._choose_member():
            member.has_non_finite_gradient = True

    def _withdraw_gradients(self) -> None:
        self._job.withdrawal_probability = 0.3
        self._schedule_undo(partial(setattr, self._job, "withdrawal_probability", 0.0))

    def _end_loop(self) -> None:
        """Call `request_stop`, or leave by `break`. The operator then starts a new run."""
        for member in self._choose_member():
            requests: list[Stop | Leave] = [Stop(is_requested=True), Leave(can_step=False)]
            member.run_action(partial(member.send_reply, self._random.choice(requests)))

    def _drain_group(self) -> None:
        for member in self._choose_member():
            if self._random.random() < 0.5:
                member.run_action(partial(member.send_reply, Leave(can_step=True)))
            else:
                self._job.operator.drain_group(member.group, force=self._random.random() < 0.5)
