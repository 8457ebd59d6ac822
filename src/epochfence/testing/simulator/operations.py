"""The simulated `resize` and `rollback` commands, and the machines that a resize adds or frees."""

import dataclasses
from functools import partial
from typing import TYPE_CHECKING

from msgspec.structs import replace

from epochfence.protocol.records import STRIPE_COPY_COUNT
from epochfence.protocol.service_messages import CommandResult, Resize, RollBackJob
from epochfence.quorum.settings import QuorumSettings, get_majority
from epochfence.testing.simulator.data_model import Disk
from epochfence.testing.simulator.world import Endpoint, Process, connect_processes

if TYPE_CHECKING:
    from epochfence.testing.simulator.job import Job

RETRY_SECONDS = 0.2


class OperationClient(Process):
    """Sends a command to each new term until one answers, or until the client is killed."""

    def __init__(
        self,
        job: "Job",
        command: Resize | RollBackJob,
        service_index: int | None,
        *,
        has_declaration: bool,
    ) -> None:
        super().__init__(job.world, "operator", "operation")
        self._job, self.service_index, self.command = job, service_index, command
        self._message = command
        if has_declaration and isinstance(command, Resize):
            self._message = replace(command, is_service_command_updated=True)
        self.result: CommandResult | None = None
        self._send_command()

    def _send_command(self) -> None:
        services, index = self._job.services, self.service_index
        service = self.world.random.choice(services) if index is None else services[index]
        if service is None or (endpoints := connect_processes(self, service)) is None:
            self._schedule_retry()
            return
        service.accept_connection(endpoints[1])
        endpoints[0].on_message = partial(self._handle_result, endpoints[0])
        endpoints[0].on_close = self._schedule_retry
        endpoints[0].send_message(self._message)

    def _schedule_retry(self) -> None:
        self.schedule_action(RETRY_SECONDS, self._send_command)

    def _handle_result(self, endpoint: Endpoint, result: object) -> None:
        if not isinstance(result, CommandResult) or result.is_retryable:
            endpoint.close()
            return
        self.world.log_event("RESULT", result)
        self.result = result
        if result.is_successful:
            self._job.invariants.check_confirmation(self.command)
        self.kill()


class Operations:
    def __init__(self, job: "Job") -> None:
        self._job, self._random = job, job.world.random
        self.clients: list[OperationClient] = []
        self.released_disks: dict[int, list[Disk]] = {}
        """By group, the disks that it had when it was last released."""
        self.released_groups: set[int] = set()
        """No launcher restarts them."""
        self._min_group_option = 1

    @property
    def confirmed_commands(self) -> list[Resize | RollBackJob]:
        return [c.command for c in self.clients if c.result and c.result.is_successful]

    def send_command(
        self,
        command: Resize | RollBackJob,
        service_index: int | None = None,
        *,
        has_declaration: bool = True,
    ) -> OperationClient:
        """With `has_declaration`, a resize is sent with `is_service_command_updated`."""
        self._job.world.log_event("COMMAND", repr(command))
        self._job.invariants.requested_commands.add(command)
        if isinstance(command, Resize):
            self._job.add_groups(command.group_count)
        client = OperationClient(self._job, command, service_index, has_declaration=has_declaration)
        self.clients.append(client)
        return client

    def cancel_commands(self) -> None:
        for client in self.clients:
            client.kill()

    def choose_resize(self) -> Resize:
        group_count = self._random.randint(1, self._job.max_group_count)
        minimums = (get_majority(group_count), self._random.randint(1, group_count))
        return Resize(group_count, self._random.choice(minimums))

    def prepare_growth(self, command: Resize) -> bool:
        """Restart the services with fewer than 3 groups, and return whether any existed.

        A larger --groups may stay outdated, in spite of the resize's declaration.
        """
        job, required_count = self._job, min(STRIPE_COPY_COUNT, command.group_count)
        if command.group_count <= job.size.group_count:
            return False
        self._min_group_option = max(self._min_group_option, required_count)
        job.add_groups(required_count)
        outdated = [s for s in job.iter_services() if s.options.group_count < required_count]
        for service in outdated:
            service.kill()
            job.start_service(job.services.index(service))
        return bool(outdated)

    def choose_rollback(self, service_index: int) -> RollBackJob | None:
        service = self._job.services[service_index]
        status = service.machine.get_status() if service and service.is_alive else None
        if not (status and status.job_id and status.retained_checkpoints):
            return None
        step = self._random.choice(status.retained_checkpoints).step
        start = self._random.randint(
            0, max(self._job.invariants.branch.used_batches, default=0) + 8
        )
        skipped = self._random.choice(((0, 0), (start, start + self._random.randint(1, 12))))
        return RollBackJob(status.job_id, step, skipped)

    def choose_service_options(self) -> QuorumSettings:
        """Return the original options, or those of any resize that has taken effect."""
        options = self._job.settings
        resizes = [c for c in self.confirmed_commands if isinstance(c, Resize)]
        size = Resize(options.group_count, options.min_replicas)
        if resizes and self._random.random() >= 0.6:
            size = self._random.choice(resizes)
        return dataclasses.replace(
            options,
            group_count=max(size.group_count, self._min_group_option),
            min_replicas=size.min_replicas,
        )

    def release_group(self, group: int) -> None:
        """Take away the disks that the service has declared unneeded, which is no disk loss."""
        job = self._job
        job.world.log_event("RELEASE", group)
        for member in filter(None, job.members[group]):
            member.has_exited_cleanly = False
            member.kill()
        self.released_groups.add(group)
        self.released_disks[group] = job.disks[group][:]
        job.disks[group][:] = [Disk() for _ in range(job.group_size)]

    def start_group(self, group: int) -> None:
        """A released group gets either its previous disks or new ones."""
        job = self._job
        if group in self.released_groups and self._random.random() < 0.5:
            job.world.log_event("RETURN DISKS", group)
            job.disks[group][:] = [disk.copy_disk() for disk in self.released_disks[group]]
        self.released_groups.discard(group)
        for rank in range(job.group_size):
            job.start_member(group, rank)
