"""Runs a scenario file on the production state machines, in the simulator and with its invariants.

A line is a command and its arguments; `#` starts a comment. Each `_run_COMMAND` method documents
one command. A node is a service (`A`, `B`) or a group (`0`), and `0,1,A` is a list of nodes.
"""

import copy
import json
import operator
import re
import shlex
from collections import defaultdict
from pathlib import Path
from unittest.mock import patch

import msgspec

from epochfence.protocol import rank_messages, service_messages
from epochfence.protocol.records import EpochRecord, TransferRecord
from epochfence.protocol.service_messages import OpenTransfer, Refusal, Stop
from epochfence.quorum.epochs.removal import require_epoch_change
from epochfence.quorum.failover.recovery import COLD_START_SECONDS
from epochfence.quorum.settings import QuorumSettings
from epochfence.testing.simulator.data_model import Disk
from epochfence.testing.simulator.faults import corrupt_member
from epochfence.testing.simulator.invariants import Invariants
from epochfence.testing.simulator.job import ENDLESS_STEP, Job
from epochfence.testing.simulator.world import Endpoint, World

SERVICE_NAMES = "ABC"
TIMEOUT_SECONDS = 60.0
POLL_SECONDS = 0.01
COMPARISONS = {
    "=": operator.eq,
    "~": operator.contains,
    ">": lambda actual, bound: actual != "None" and float(actual) > float(bound),
    "<": lambda actual, bound: actual != "None" and float(actual) < float(bound),
}


def get_host(node):
    return f"group-{node}" if node.isdecimal() else f"service-{SERVICE_NAMES.index(node)}"


def get_routes(senders, receivers, message_type):
    """`1 1 Rollback` names the messages between the ranks of group 1."""
    is_known = hasattr(service_messages, message_type) or hasattr(rank_messages, message_type)
    assert is_known, f"{message_type} is not a message type"
    return [
        (get_host(sender), get_host(receiver), message_type)
        for sender in senders.split(",")
        for receiver in receivers.split(",")
    ]


def format_field(value, path):
    """Return the text of the field at `path`. A name selects that field of every list item."""
    for name in path.split("."):
        if value is None:
            break
        if not isinstance(value, list | tuple):
            value = value[name]
        else:
            value = value[int(name)] if name.isdecimal() else [item[name] for item in value]
    return ",".join(map(str, value)) if isinstance(value, list | tuple) else str(value)


class ScenarioRunner:
    def __init__(self, seed, trace=None):
        """`seed` varies only delays and identifiers. Pass `trace=print` to see every event."""
        self.world = World(seed, trace)
        self._holds = {}
        self._held_messages = {}
        self._senders = set()
        self._sent_messages = defaultdict(list)
        self._backups = {}
        self._replaced_machines = {}
        self._refusable_hosts = set()
        self._announced_transfers = {}
        self._lost_records = []
        self._kept_steps = {}
        self._send_message = Endpoint.send_message

    def run_file(self, path: Path):
        self.run_script(path.read_text(), path)

    def run_script(self, script, path="script"):
        with patch.object(Endpoint, "send_message", lambda *call: self._filter_message(*call)):
            for line_number, line in enumerate(script.splitlines(), 1):
                if not (words := shlex.split(line, comments=True)):
                    continue
                self.world.log_event("SCENARIO", line)
                try:
                    getattr(self, f"_run_{words[0].replace('-', '_')}")(*words[1:])
                except Exception as error:
                    error.add_note(f"{path}:{line_number}: {line}")
                    raise

    def _filter_message(self, endpoint, message):
        self._senders.add(endpoint)
        if isinstance(message, OpenTransfer):
            self._announced_transfers[message.transfer.transfer_id] = message.transfer
        if isinstance(message, Refusal) and endpoint.peer.process.host in self._refusable_hosts:
            return
        route = (endpoint.process.host, endpoint.peer.process.host, type(message).__name__)
        self._sent_messages[route].append(message)
        if self._holds.get(route) == "drop":
            return
        if route in self._holds or endpoint in self._held_messages:
            self._held_messages.setdefault(endpoint, []).append(message)
        else:
            self._send_message(endpoint, message)

    def _get_processes(self, nodes):
        hosts = set(map(get_host, nodes.split(",")))
        processes = [*self.job.iter_services(), *self.job.iter_members()]
        processes = [process for process in processes if process.host in hosts]
        assert {process.host for process in processes} == hosts, f"one of {nodes} is not running"
        return processes

    def _get_disk(self, node):
        if node.isdecimal():
            return self.job.disks[int(node)]
        return self.job.service_disks[SERVICE_NAMES.index(node)]

    def _replace_disk(self, node, content):
        disk = self._get_disk(node)
        if node.isdecimal():
            for rank in range(len(disk)):
                self.job.invariants.disk_losses.record_loss(int(node), rank)
        else:
            self._lost_records += disk
        disk[:] = content

    def _get_status(self, service):
        """Return the status, with the last epoch of the service's log as `epoch_record`."""
        status = msgspec.to_builtins(self._get_processes(service)[0].machine.get_status())
        epochs = (r for r in reversed(self._get_disk(service)) if isinstance(r, EpochRecord))
        fields = next(map(msgspec.structs.asdict, epochs), None)
        return status | {"epoch_record": msgspec.to_builtins(fields)}

    def _find_mismatch(self, service, conditions):
        status = self._get_status(service)
        for condition in conditions:
            path, comparison, expected = re.fullmatch(r"([\w.]+)([=~<>])(.*)", condition).groups()
            if not COMPARISONS[comparison](actual := format_field(status, path), expected):
                return f"{path} is {actual!r}; stall_reason={status['stall_reason']!r}"
        return None

    # Setup and faults.

    def _run_job(self, *options):
        """`job group_count=4 min_replicas=2`, and any other field of QuorumSettings.

        Optional: `service_count`, `group_size`, `compute_seconds`, `update_seconds`, `copy_speed`,
        `final_step`, `has_distinct_states`, `lists_standbys`, `has_launchers`,
        `has_exclusive_service`, `keeps_saved_copies`.
        """
        values = {name: json.loads(text) for name, text in (o.split("=") for o in options)}
        values["batches_per_step"] = str(values.get("batches_per_step", 0))
        self.job = job = Job(self.world)
        self.world.max_delay_seconds = 0.001
        job.services = [None] * values.pop("service_count", 1)
        job.service_disks = [[] for _ in job.services]
        job.group_size = values.pop("group_size", 1)
        job.compute_seconds = values.pop("compute_seconds", 0.1)
        job.copy_speed = values.pop("copy_speed", 10)
        job.update_seconds = values.pop("update_seconds", 0.0)
        job.has_large_updates = bool(values.pop("has_large_updates", 0))
        job.final_step = values.pop("final_step", ENDLESS_STEP)
        job.has_distinct_states = values.pop("has_distinct_states", job.has_distinct_states)
        job.lists_standbys = values.pop("lists_standbys", job.lists_standbys)
        job.has_launchers = values.pop("has_launchers", False)
        job.keeps_saved_copies = values.pop("keeps_saved_copies", False)
        job.has_exclusive_service = values.pop("has_exclusive_service", False)
        job.settings = settings = QuorumSettings(**values)
        job.disks = [[Disk() for _ in range(job.group_size)] for _ in range(settings.group_count)]
        job.members = [[None] * job.group_size for _ in job.disks]
        job.invariants = Invariants(settings, job.disks)

    def _run_start(self, nodes):
        for node in nodes.split(","):
            if node.isdecimal():
                self.job.operations.released_groups.discard(int(node))
                for rank in range(self.job.group_size):
                    self.job.start_member(int(node), rank)
            else:
                self.job.start_service(SERVICE_NAMES.index(node))

    def _run_kill(self, nodes):
        """The processes exit, and their connections close."""
        for process in self._get_processes(nodes):
            process.kill()

    def _run_power_off(self, nodes):
        """Undelivered messages are lost, and peers notice only when they send."""
        for process in self._get_processes(nodes):
            for endpoint in self._senders:
                if endpoint.process is process:
                    endpoint._outbox.clear()
                    self._held_messages.pop(endpoint, None)
            process.is_machine_off = True
            process.kill(is_silent=True)

    def _run_pause(self, nodes):
        for process in self._get_processes(nodes):
            process.is_paused = True

    def _run_resume(self, nodes):
        for process in self._get_processes(nodes):
            process.resume()

    def _run_hang(self, groups):
        """The training threads stop, and the heartbeats go on."""
        for member in self._get_processes(groups):
            member.is_hung = True

    def _run_wake(self, groups):
        for member in self._get_processes(groups):
            member.is_hung = False

    def _run_change_epoch(self, service):
        """Start an epoch change that removes no group."""
        (process,) = self._get_processes(service)
        require_epoch_change(process.machine.state, "the scenario requires it")

    def _run_poison_gradient(self, groups):
        """The next gradient is not finite."""
        for member in self._get_processes(groups):
            member.has_non_finite_gradient = True

    def _run_poison_all_gradients(self, group):
        def poison_gradient(_):
            member.has_non_finite_gradient, member.on_compute = True, poison_gradient

        member = self._get_processes(group)[0]
        member.on_compute = poison_gradient

    def _run_bad_batches(self, batch_indexes, fault):
        """`bad-batches 7,10:20:2 hung`: every computation of these batches and ranges fails."""
        for text in batch_indexes.split(","):
            indexes = range(*map(int, text.split(":"))) if ":" in text else [int(text)]
            self.job.bad_batches |= dict.fromkeys(indexes, fault)

    def _run_restart_hung_groups(self, seconds):
        """Act as the launcher for `seconds`."""
        deadline = self.world.now + float(seconds)
        while self.world.now < deadline:
            self.job.operator.kill_hung_groups()
            self.job.operator.restart_processes(list(range(len(self.job.members))))
            self._run_sleep(0.25)

    def _run_corrupt(self, groups, subject):
        """Flip a bit in the `weights`, the `optimizer` or the next `update` of the last rank."""
        for group in groups.split(","):
            corrupt_member(self._get_processes(group)[-1], subject)

    def _run_lose_disk(self, nodes):
        """Power the nodes off, and empty their disks."""
        self._run_power_off(nodes)
        for node in nodes.split(","):
            self._replace_disk(node, [Disk() for _ in self._get_disk(node) if node.isdecimal()])

    def _run_lose_rank_disk(self, group, rank):
        """The group must not be running."""
        self.job.replace_disk(int(group), int(rank), Disk())

    def _run_fail_sync(self, group):
        """The leader's disk is full until a sync of its memory has failed."""
        member = self._get_processes(group)[0]
        member.disk.is_full = True
        machine = member.leader.machine

        def retry_sync():
            if machine.context.session is None:
                return None
            machine.context.persist_record(machine.context.progress)
            return "no sync has failed"

        self._wait_until(retry_sync)
        member.disk.is_full = False

    def _run_copy_disk(self, node):
        self._backups[node] = copy.deepcopy(self._get_disk(node))

    def _run_restore_disk(self, node):
        """Power the node off, and give it the disk of the last `copy-disk`."""
        self._run_power_off(node)
        self._replace_disk(node, copy.deepcopy(self._backups[node]))

    def _run_mark_copied(self, groups):
        """The disks of these stopped groups are file-level copies, which their leaders detect."""
        for group in groups.split(","):
            self._get_disk(group)[0].is_copy = True

    def _run_replace_machine(self, group):
        """The next `start` uses an empty machine. The replaced one keeps its disk and launcher."""
        self._run_kill(group)
        disks, members = self._get_disk(group), self.job.members[int(group)]
        self._replaced_machines[group] = (list(disks), list(members))
        self._replace_disk(group, [Disk() for _ in disks])

    def _run_restore_machine(self, group):
        """Power the replacement off. The next `start` uses the machine of `replace-machine`."""
        self._run_power_off(group)
        disks, self.job.members[int(group)] = self._replaced_machines.pop(group)
        self._replace_disk(group, disks)

    def _run_reach(self, groups, services):
        """`reach 0,1 A`: these groups reach only the listed services, or `none`."""
        for group in groups.split(","):
            for service in SERVICE_NAMES:
                pair = (get_host(group), get_host(service))
                if service in services.split(","):
                    self.world.blocked -= {pair, pair[::-1]}
                else:
                    self.world.blocked |= {pair, pair[::-1]}

    def _run_hold(self, senders, receivers, message_type, action="hold"):
        """`hold A 0,1 Propose`: those connections deliver nothing from such a message on."""
        self._holds |= dict.fromkeys(get_routes(senders, receivers, message_type), action)
        self._run_reset_counts()

    def _run_drop(self, senders, receivers, message_type):
        """`drop 1 A Position`: only those messages are never sent, until `release`."""
        self._run_hold(senders, receivers, message_type, "drop")

    def _run_release(self, senders):
        """End the holds on `senders`, and deliver the messages of connections that are open."""
        hosts = set(map(get_host, senders.split(",")))
        self._holds = {route: a for route, a in self._holds.items() if route[0] not in hosts}
        for endpoint in [e for e in self._held_messages if e.process.host in hosts]:
            for message in self._held_messages.pop(endpoint):
                self._send_message(endpoint, message)
            if not endpoint.is_open:
                endpoint.reset()

    def _run_force(self, service):
        """The operator's `recover --force`."""
        self.job.operator.force_recovery(self._get_processes(service)[0])

    def _run_force_unproven(self, service, reason="lacks the log that proposed that epoch"):
        """The service must stall with `reason`. Its force must then keep every saved step."""
        commit_count = self._get_status(service)["counters"]["commits"]
        self._run_sleep(COLD_START_SECONDS + 5)
        reasons = (f"stall_reason~{reason}", "stall_reason~recover --force")
        self._run_expect(service, f"counters.commits={commit_count}", *reasons)
        assert self._get_status(service)["stall_kind"] in ("recovering", "unconfirmed_epoch")
        self._kept_steps = dict(self.job.invariants.saved)
        self._run_force(service)

    def _run_take_over(self, service):
        """The operator's `recover --take-over`."""
        command = service_messages.Recover(take_over=True)
        self.job.operator._send_command(self._get_processes(service)[0], command, lambda _: None)

    def _run_resolve_stall(self, service):
        """The simulated operator forces the recovery if a documented limit requires that."""
        self.job.operator.resolve_stall(self._get_processes(service)[0])

    def _run_drain(self, group, option=""):
        """`drain 2`, or `drain 2 --force`."""
        self.job.operator.drain_group(int(group), force=option == "--force")

    def _run_resize(self, service, group_count, min_replicas, declaration="declared"):
        """Passes --service-command-updated, unless the last argument is `undeclared`."""
        command = service_messages.Resize(int(group_count), int(min_replicas))
        index, has_declaration = SERVICE_NAMES.index(service), declaration != "undeclared"
        self.job.operations.send_command(command, index, has_declaration=has_declaration)

    def _run_roll_back(self, service, step, skipped_batches="0:0"):
        """`roll-back A 0 4:9` also skips the batches 4 to 8."""
        bounds = tuple(map(int, skipped_batches.split(":")))
        job_id = self._get_status(service)["job_id"]
        command = service_messages.RollBackJob(job_id, int(step), bounds)
        self.job.operations.send_command(command, SERVICE_NAMES.index(service))

    def _run_cancel_commands(self):
        """Otherwise `resize` and `roll-back` are sent again to each new term."""
        self.job.operations.cancel_commands()

    def _run_hide_epoch_start(self, service, groups):
        """Run until `groups` have synced the next proposal, and hold their next directives."""
        self._run_hold(groups, service, "ProposalSynced")
        self._run_wait_held(groups)
        self._run_hold(service, groups, "Directive")
        self._run_release(groups)
        self._run_wait_held(service)

    def _run_delete_checkpoint(self, groups, step):
        self.job.invariants.disk_losses.deleted_checkpoint_steps.add(int(step))
        for group in groups.split(","):
            checksums = self.job.invariants.saved[int(step)].checksums
            for disk, checksum in zip(self._get_disk(group), checksums, strict=True):
                disk.chunks[checksum] = 0

    def _run_request_stop(self, group):
        self._get_processes(group)[0].send_reply(Stop(is_requested=True))

    def _run_block(self, sender, receiver):
        """No packet passes from `sender` to `receiver`."""
        self.world.blocked.add((get_host(sender), get_host(receiver)))

    def _run_unblock(self):
        self.world.blocked.clear()

    def _run_disconnect(self, first, second):
        """Reset the connections between two nodes, which loses their held messages."""
        for endpoint in [e for e in self.world.endpoints if e.process.host == get_host(first)]:
            if endpoint.peer.process.host == get_host(second):
                self._held_messages.pop(endpoint, None)
                endpoint.reset()

    def _run_expire_links(self, group):
        """Reset the connections inside `group`, whose leader's wait for its ranks then expires."""
        self._run_disconnect(group, group)
        leader = self.job.members[int(group)][0].leader
        for rank, endpoint in list(leader._ranks.items()):
            leader._remove_rank(rank, endpoint)

    # Time and assertions.

    def _run_abandon_history(self):
        """Have the invariants continue from the next epoch, which loses steps on purpose."""
        self.job.invariants.permit_history_loss()
        self._kept_steps = {}
        self.job.reductions.clear()

    def _run_allow_refusal(self, groups):
        """Otherwise the refusal of a group is a violation. The groups keep connecting."""
        self._refusable_hosts.update(map(get_host, groups.split(",")))

    def _run_sleep(self, seconds):
        self.world.run_until(self.world.now + float(seconds))

    def _wait_until(self, find_mismatch, poll_seconds=POLL_SECONDS):
        deadline = self.world.now + TIMEOUT_SECONDS
        while mismatch := find_mismatch():
            assert self.world.now < deadline, f"after {TIMEOUT_SECONDS:g} s, {mismatch}"
            self._run_sleep(poll_seconds)

    def _run_expect(self, service, *conditions):
        """`expect A groups=0,1 counters.epochs>1 'stall_reason~group 2'`: fields of the status."""
        mismatch = self._find_mismatch(service, conditions)
        assert mismatch is None, mismatch

    def _run_wait(self, service, *conditions):
        """Run until the conditions of `expect` hold."""
        # The step after an adopted one is computed already, and follows it within milliseconds.
        is_transient = any(condition.startswith("saved_step=") for condition in conditions)
        poll_seconds = POLL_SECONDS / (10 if is_transient else 1)
        self._wait_until(lambda: self._find_mismatch(service, conditions), poll_seconds)

    def _run_wait_result(self, text):
        """Run until the last `resize` or `roll-back` has an answer, which must contain `text`."""
        client = self.job.operations.clients[-1]
        self._wait_until(lambda: client.result is None)
        assert text in client.result.text, client.result

    def _run_expect_no_result(self):
        assert self.job.operations.clients[-1].result is None

    def _run_wait_released(self, groups):
        """The simulator then empties their disks."""
        expected = set(map(int, groups.split(",")))
        self._wait_until(lambda: expected - self.job.operations.released_groups)

    def _run_expect_no_release(self):
        assert not self.job.operations.released_groups

    def _run_wait_synced_epoch(self, group):
        """Run until the leader's disk has the start of its first epoch."""
        self._wait_until(lambda: not self._get_disk(group)[0].membership.has_participated)

    def _run_wait_held(self, senders):
        """Run until a `hold` has stopped a message of each sender."""
        hosts = set(map(get_host, senders.split(",")))
        self._wait_until(lambda: hosts - {e.process.host for e in self._held_messages})

    def _run_reset_counts(self):
        """Restart the counts of `wait-sent` and `expect-sent`, as `hold` and `drop` also do."""
        self._sent_messages.clear()

    def _count_sent(self, senders, receivers, selector):
        """`selector` is a message type, optionally with a true field: `Directive.is_held`."""
        message_type, _, field = selector.partition(".")
        routes = get_routes(senders, receivers, message_type)
        sent = (message for route in routes for message in self._sent_messages[route])
        return sum(not field or bool(getattr(message, field)) for message in sent)

    def _run_wait_sent(self, senders, receivers, message_type):
        """Run until each sender has sent such a message since `reset-counts`."""
        self._wait_until(
            lambda: [
                f"{sender} sent no {message_type}"
                for sender in senders.split(",")
                if not self._count_sent(sender, receivers, message_type)
            ]
        )

    def _run_expect_sent(self, senders, receivers, message_type, expected_count):
        """`expect-sent A 0,1 Exclude 0`: the number since `reset-counts`."""
        count = self._count_sent(senders, receivers, message_type)
        assert count == int(expected_count), f"{count} were sent"

    def _run_save_steps(self, service, groups, step_count=2):
        """`save-steps A 0,1 [COUNT]`: run until the service saves steps in an epoch of `groups`."""
        self._run_wait(service, f"groups={groups}")
        bound = self._get_status(service)["counters"]["commits"] + int(step_count) - 1
        self._run_wait(service, f"groups={groups}", f"counters.commits>{bound}")
        assert self._kept_steps.items() <= self.job.invariants.saved.items(), "a force lost steps"

    def _run_expect_no_skipped_batch(self):
        self.job.invariants.check_no_batch_is_skipped(window=0)

    def _run_expect_transfers_ended(self):
        """Some service has logged the end of every transfer that was sent to a learner."""
        records = [
            record for log in (self._lost_records, *self.job.service_disks) for record in log
        ]
        ends = [r for r in records if isinstance(r, TransferRecord) and r.state != "open"]
        open_ids = self._announced_transfers.keys() - {record.transfer_id for record in ends}
        assert self._announced_transfers and not open_ids, f"no end is logged for {open_ids}"

    def _run_expect_snapshots_ascending(self):
        """No learner was sent back to a snapshot older than that of an earlier transfer."""
        steps = [transfer.snapshot.step for transfer in self._announced_transfers.values()]
        assert steps and steps == sorted(steps), f"transfers were opened on steps {steps}"
