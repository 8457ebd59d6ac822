"""The pool's state machine with scripted machines and a scripted view of the job."""

import dataclasses

import pytest
from msgspec.structs import replace

from epochfence.pool.agent import apply_assignment
from epochfence.pool.cordons import CORDON_INTERVAL_SECONDS
from epochfence.pool.machine import (
    COLD_START_SECONDS,
    MOVE_QUIET_SECONDS,
    RETURN_LIMIT_SECONDS,
    PoolMachine,
)
from epochfence.pool.table import Reply
from epochfence.pool.view import GroupView, JobView
from epochfence.protocol.pool import AssignMachine, MachineRecord, MachineReport, PoolShape
from epochfence.protocol.records import Address

TICK_SECONDS = 0.1
RECOVERING = JobView(4, 2)


def create_record(name, position=None, epoch=5):
    return MachineRecord(name, "job", position, {} if position is None else {position: (0, epoch)})


class ScriptedPool:
    """Machines obey at once. While `is_training`, each group that has its machines is a member."""

    def __init__(self, view=RECOVERING, group_size=1, *, is_training=False):
        self.pool, self.view, self.now = PoolMachine(), view, 0.0
        self.shape, self.is_training = PoolShape(group_size, 1), is_training
        self.reports, self._names, self.answers = {}, [], []
        self.has_fixed_launcher_ids = False
        self.blocked_names = set()
        """These machines answer, but apply no assignment."""

    def connect_machine(self, record, **fields):
        name = record.machine_id
        self.reports[name] = MachineReport(record, self.shape, 1, name, **fields)
        self._names.append(name)
        self.pool.handle_first_report(len(self._names) - 1, self.reports[name], None, self.now)

    def update_report(self, name, **fields):
        self.reports[name] = replace(self.reports[name], **fields)
        connection = max(index for index, each in enumerate(self._names) if each == name)
        self.pool.handle_report(connection, self.reports[name], self.now)

    def get_positions(self):
        return {name: report.record.position for name, report in self.reports.items()}

    def get_status(self, name):
        return next(s for s in self.pool.list_statuses(self.get_view()) if s.machine_id == name)

    def get_view(self):
        if not self.is_training:
            return self.view
        held, size = set(self.get_positions().values()), self.shape.group_size
        groups = {
            group: GroupView("round", True)
            for group in range(self.view.group_count)
            if held.issuperset(range(group * size, (group + 1) * size))
        }
        return dataclasses.replace(self.view, groups=groups, member_count=len(groups))

    def run_for(self, seconds):
        for _ in range(round(seconds / TICK_SECONDS)):
            self.now += TICK_SECONDS
            self.pool.review_pool(self.get_view(), self.now)
            for output in self.pool.take_outputs():
                name = self._names[output.connection] if isinstance(output, Reply) else None
                if name in self.reports and isinstance(output.message, AssignMachine):
                    self._answer_assignment(name, output.message)

    def _answer_assignment(self, name, assignment):
        record, launcher_id = self.reports[name].record, self.reports[name].launcher_id
        if name not in self.blocked_names:
            record = apply_assignment(record, assignment)
        if not self.has_fixed_launcher_ids:
            launcher_id = "round" if self.is_training and record.position is not None else None
        self.update_report(name, record=record, launcher_id=launcher_id)


def start_training(group_count=4, spare_count=1, group_size=1, min_replicas=2, **fields):
    view = JobView(group_count, min_replicas, "job", (0, 5), is_recovered=True)
    pool = ScriptedPool(view, group_size, is_training=True)
    for position in range(group_count * group_size):
        pool.connect_machine(create_record(f"m{position}", position), launcher_id="round", **fields)
    for index in range(spare_count):
        pool.connect_machine(create_record(f"s{index}"), **fields)
    pool.run_for(5)
    return pool


def test_newest_recorded_machine_wins_in_either_order():
    for epochs in ((3, 7), (7, 3)):
        pool = ScriptedPool()
        for epoch in epochs:
            pool.connect_machine(create_record(f"epoch-{epoch}", 0, epoch))
            pool.run_for(2)
        assert pool.get_positions() == {"epoch-7": 0, "epoch-3": None}


def test_spares_wait_in_a_cold_start_and_then_yield_to_a_late_machine():
    pool = ScriptedPool(JobView(2, 2))
    pool.connect_machine(create_record("first", 0))
    pool.connect_machine(create_record("spare"))
    pool.run_for(COLD_START_SECONDS - 1)
    assert pool.get_positions()["spare"] is None
    pool.run_for(2)
    assert pool.get_positions()["spare"] == 1
    pool.connect_machine(create_record("late", 1))
    pool.run_for(1)
    assert pool.get_positions() == {"first": 0, "spare": None, "late": 1}


def test_takeover_from_running_members_ends_the_wait_of_a_cold_start():
    pool = ScriptedPool(JobView(3, 2))
    for record in (create_record("first", 0), create_record("second", 1), create_record("spare")):
        pool.connect_machine(record)
    pool.run_for(1)
    pool.view = dataclasses.replace(pool.view, has_continuing_members=True)
    pool.run_for(6)
    assert pool.get_positions()["spare"] == 2


def test_disputed_step_allows_only_one_empty_leader():
    pool = ScriptedPool(JobView(4, 4, "job", (0, 5), is_recovered=True, has_disputed_step=True))
    for record in (create_record("first", 0), *(create_record(name) for name in "abc")):
        pool.connect_machine(record)
    pool.run_for(2 * COLD_START_SECONDS)
    assert sum(position is not None for position in pool.get_positions().values()) == 2


def test_machine_ignores_a_service_that_has_missed_its_epoch():
    record = create_record("machine", 0, epoch=5)
    assert apply_assignment(record, AssignMachine(None, (0, 4))) == record
    assert apply_assignment(record, AssignMachine(None, (0, 5), job_id="other")) == record
    assert apply_assignment(record, AssignMachine(None, (0, 5))).position is None
    assert apply_assignment(record, AssignMachine(None, (1, 2))).position is None


def test_silent_launcher_keeps_the_position_of_its_training_members():
    pool = start_training()
    view, pool.is_training = pool.get_view(), False
    pool.view = view
    del pool.reports["m1"]
    pool.run_for(60)
    assert (pool.get_positions()["s0"], pool.get_status("m1").state) == (None, "training")


def test_group_that_has_closed_its_run_gets_no_replacement():
    pool = start_training()
    pool.view = dataclasses.replace(pool.view, closed_groups=frozenset([1]))
    del pool.reports["m1"]
    pool.run_for(20)
    assert pool.get_positions()["s0"] is None


def test_failing_health_check_of_all_machines_cordons_few_and_slowly():
    pool = start_training(group_count=10, spare_count=0)
    for name in pool.reports:
        pool.update_report(name, health_error="a broken script")
    pool.run_for(CORDON_INTERVAL_SECONDS - 1)
    assert list(pool.get_positions().values()).count(None) == 1
    pool.run_for(10 * CORDON_INTERVAL_SECONDS)
    assert list(pool.get_positions().values()).count(None) == 2
    assert "2 machines are already cordoned" in pool.get_status("m9").detail


def test_no_automatic_cordon_takes_the_job_below_its_minimum():
    pool = start_training(min_replicas=4)
    pool.update_report("m1", health_error="ECC errors")
    pool.run_for(60)
    assert pool.get_positions()["m1"] == 1
    assert "ECC errors; not cordoned, since that would leave 3" in pool.get_status("m1").detail


def test_crashing_machine_returns_if_the_job_needs_it():
    pool = start_training(group_count=3, spare_count=0)
    for count in (1, 2, 3):
        pool.update_report("m1", crash_count=count)
    pool.run_for(1)
    assert pool.get_status("m1").cordon_kind == "crashes"
    del pool.reports["m2"]
    pool.update_report("m0", has_trained=True)
    pool.run_for(10)
    assert pool.get_positions()["m1"] == 1


def test_machine_that_fails_an_audit_is_cordoned_if_its_ranks_name_it():
    for ranks, expected in (((1,), {"m3": "audit"}), ((0, 1), {})):
        pool = start_training(group_size=2)
        view, pool.is_training = pool.get_view(), False
        failed = GroupView("round", False, audit_failure=(ranks, "failed the audit"))
        pool.view = dataclasses.replace(view, groups={**view.groups, 1: failed}, member_count=3)
        pool.run_for(1)
        kinds = {name: pool.get_status(name).cordon_kind for name in pool.reports}
        assert {name: kind for name, kind in kinds.items() if kind} == expected


def test_lost_standby_is_replaced_in_another_failure_domain():
    pool = start_training(spare_count=0, standby_count=2, failure_domain="a")
    pool.connect_machine(create_record("remote"), standby_count=2, failure_domain="b")
    pool.run_for(2)

    def list_standbys():
        return [name for name, report in pool.reports.items() if report.record.runs_standby]

    local, remote = list_standbys()
    assert remote == "remote"
    del pool.reports[local]
    pool.run_for(5)
    assert len(list_standbys()) == 2
    address = Address("remote", 1)  # It has taken over, so it is no standby.
    pool.update_report("remote", standby_address=address)
    pool.view = dataclasses.replace(pool.view, standby_address=address)
    pool.run_for(2)
    assert len(list_standbys()) == 3


def test_stalled_job_dismantles_no_group_until_the_machines_have_settled():
    pool = ScriptedPool(JobView(4, 1, "job", (0, 5), is_recovered=True), group_size=2)
    for position in (0, 2, 3):
        pool.connect_machine(create_record(f"m{position}", position), has_trained=True)
    pool.run_for(COLD_START_SECONDS)
    pool.connect_machine(create_record("m5", 5), has_trained=True)
    pool.run_for(MOVE_QUIET_SECONDS - 0.5)
    assert pool.get_positions()["m5"] == 5
    pool.run_for(1)
    assert pool.get_positions()["m5"] == 1


@pytest.mark.parametrize("first_sign", ["launcher", "members"])
def test_no_machine_moves_while_the_others_of_its_group_reconnect(first_sign):
    """Groups 1, 2 and 3 each have one machine beyond a partition, which then ends."""
    pool = start_training(spare_count=0, group_size=2, has_trained=True)
    trained, pool.is_training = pool.get_view(), False
    groups = {0: trained.groups[0]}
    pool.view = dataclasses.replace(trained, groups=groups, member_count=1, min_replicas=4)
    pool.view = dataclasses.replace(pool.view, closed_groups=frozenset([1, 2, 3]))
    separated = {name: pool.reports.pop(name) for name in ("m3", "m5", "m6")}
    pool.run_for(20)
    groups = groups | {1: trained.groups[1]}
    pool.view = dataclasses.replace(trained, groups=groups, member_count=2)
    if first_sign == "launcher":
        pool.reports["m3"] = separated["m3"]
        pool.update_report("m3")
    pool.run_for(1)
    assert pool.get_positions()["m7"] == 7
    pool.run_for(RETURN_LIMIT_SECONDS)  # The other two machines stay absent.
    assert pool.get_positions()["m7"] == 5


def test_takeover_during_a_cold_start_keeps_the_vacancies():
    view = JobView(3, 2, "job", (0, 5), is_recovered=True, has_continuing_members=True)
    pool = ScriptedPool(view, is_training=True)
    for record in (create_record("first", 0), create_record("second", 1), create_record("spare")):
        pool.connect_machine(record, launcher_id="round", is_resuming=True)
    pool.run_for(15)
    assert pool.get_positions()["spare"] is None
    pool.update_report("first", is_resuming=False)
    pool.run_for(1)
    assert pool.get_positions()["spare"] == 2


@pytest.mark.parametrize("has_job", [False, True])
def test_standby_that_knows_no_job_fills_no_vacancy(has_job):
    """The active service has assigned these positions to machines that the standby has not met."""
    pool = ScriptedPool(JobView(2, 2, standby_address=Address("standby", 1)), group_size=2)
    pool.connect_machine(MachineRecord("spare"), standby_count=2)
    pool.run_for(10)
    record = create_record("leader", 0) if has_job else MachineRecord("leader", position=0)
    pool.connect_machine(record, has_trained=has_job)
    pool.run_for(2)
    assert pool.get_positions() == {"spare": None, "leader": 0}
    assert not pool.reports["spare"].record.runs_standby
    pool.connect_machine(replace(record, machine_id="other", position=2, recorded_epochs={}))
    pool.run_for(10)
    assert (pool.get_positions()["spare"] == 1) == has_job


@pytest.mark.parametrize("failed_group", [2, 3])
def test_cordon_counts_every_group_of_a_machine(failed_group):
    groups = {group: GroupView("round", True) for group in range(4) if group != failed_group}
    view = JobView(4, 3, "job", (0, 5), is_recovered=True, groups=groups, member_count=3)
    pool = ScriptedPool(view)
    pool.shape = PoolShape(1, 2)
    for position in range(2):
        pool.connect_machine(create_record(f"m{position}", position), launcher_id="round")
    pool.pool.review_pool(view, pool.now)
    pool.update_report("m1", health_error="ECC errors")
    pool.pool.review_pool(view, pool.now)
    assert "not cordoned, since that would leave 2 groups" in pool.get_status("m1").detail
