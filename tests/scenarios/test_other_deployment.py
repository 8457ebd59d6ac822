"""A service keeps running while another one continues its job, and stops it in order."""

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from msgspec.structs import replace
from scenarios.test_known_omissions import get_status
from scenarios.test_known_recoveries import permit_next_run
from scenarios.test_store_identity import set_options
from scenarios.test_witness import erase_machines, start_job

from epochfence.quorum.store import index as store_index


def run_until_step(runner, service, final_step):
    runner.job.final_step = final_step
    permit_next_run(runner)
    runner.run_script(f"reach 0,1,2 {service}\nstart {service},0,1,2\nsleep 50")


@pytest.mark.parametrize("other_steps", [[42], [42, 44]])
def test_end_of_another_deployments_run_does_not_end_the_new_run(other_steps):
    runner, _ = start_job(options="""final_step=40 'run_id="run"'""")
    runner.run_script("wait A upload.is_sealed=True\nsleep 5\nblock A B\nblock B A")
    for step in other_steps:
        run_until_step(runner, "B", step)
    assert runner.job.invariants.saved_step == other_steps[-1]
    runner.run_script("kill B")
    erase_machines(runner, 0, 1, 2)
    run_until_step(runner, "A", 60)
    assert get_status(runner).saved_step == 60


def continue_beside_partitioned_service(options=""):
    """Service A does not notice that B takes over groups 1 and 2."""
    runner, store = start_job(options=options)
    set_options(runner, upload_interval=5, retained_uploads=1)
    runner.run_script("sleep 5\nblock A B\nblock B A\nreach 0,1,2 B\npower-off 0")
    runner.run_script("start B\nsave-steps B 1,2 30")
    return runner, store


def return_to_first_service(runner):
    runner.run_script("kill B")
    erase_machines(runner, 1, 2)
    permit_next_run(runner)
    runner.run_script("reach 0,1,2 A\nstart 0,1,2\nsleep 50")


def test_partitioned_service_resumes_from_the_seal_of_its_successor():
    runner, store = continue_beside_partitioned_service()
    runner.world.blocked.add(("operator", "service-0"))
    runner.run_script("drain 1 --force\ndrain 2 --force\nsleep 10")
    sealed_step = store.index.uploads[-1].step
    assert store.index.is_sealed and sealed_step == runner.job.invariants.saved_step
    return_to_first_service(runner)
    status = get_status(runner)
    assert status.saved_step > sealed_step, status.stall_reason


def test_force_on_a_partitioned_service_keeps_the_upload_of_its_successor():
    runner, store = continue_beside_partitioned_service()
    runner.run_script("sleep 10\npower-off 1,2")
    upload = store.index.uploads[-1]
    assert upload.step > get_status(runner).saved_step
    return_to_first_service(runner)
    runner.run_script("abandon-history\nforce A\nsleep 10")
    runner.run_script("expect A 'stall_reason~has not stopped in order'")
    runner.run_script("force A\nsleep 3\nexpect A counters.epochs>1\nsave-steps A 0,1,2")
    assert runner.job.invariants.last_epoch.base_commit.value == upload.commit.value


def abandon_successor(options=""):
    """Return the last upload of service B, whose disks are then lost."""
    runner, store = continue_beside_partitioned_service(options)
    store.unreachable_hosts.add("service-0")
    runner.run_script("sleep 10\npower-off 1,2\nsleep 1\nabandon-history")
    assert store.index.uploads[-1].step > get_status(runner).saved_step
    return runner, store, store.index.uploads[-1]


def test_running_service_refuses_a_force_while_its_witness_is_unreachable():
    runner, store, upload = abandon_successor()
    return_to_first_service(runner)
    runner.run_script("force A\nsleep 10")
    assert runner.job.invariants.last_epoch.job.generation == 0
    store.unreachable_hosts.clear()
    runner.run_script("sleep 10\nforce A\nsleep 10\nforce A\nsleep 3\nsave-steps A 0,1,2")
    assert runner.job.invariants.last_epoch.base_commit.value == upload.commit.value


def test_force_on_an_outdated_index_starts_no_epoch(monkeypatch):
    """The service has read the index before its successor wrote it."""
    monkeypatch.setattr(store_index, "REFRESH_SECONDS", 1000.0)
    runner, store, upload = abandon_successor()
    return_to_first_service(runner)
    assert not get_status(runner).upload.error
    store.unreachable_hosts.clear()
    runner.run_script("force A\nsleep 10")
    runner.run_script("expect A 'stall_reason~has not stopped in order'")
    runner.run_script("force A\nsleep 3\nsave-steps A 0,1,2")
    assert runner.job.invariants.last_epoch.base_commit.value == upload.commit.value


@pytest.mark.parametrize("is_rebuilt", [False, True])
def test_force_continues_if_its_write_finds_that_the_witness_is_lost(monkeypatch, is_rebuilt):
    monkeypatch.setattr(store_index, "REFRESH_SECONDS", 1000.0)
    runner, store = start_job()
    runner.run_script("lose-disk 1,2\npower-off 0\nstart 0,1,2\nsleep 45")
    store.index = replace(store.index, index_id="rebuilt") if is_rebuilt else None
    runner.run_script("force A\nsave-steps A 0,1,2")


def test_force_keeps_a_later_upload_that_it_finds_in_a_rebuilt_index(monkeypatch):
    monkeypatch.setattr(store_index, "REFRESH_SECONDS", 1000.0)
    runner, store, upload = abandon_successor()
    return_to_first_service(runner)
    store.index = replace(store.index, index_id="rebuilt")
    store.unreachable_hosts.clear()
    runner.run_script("force A\nsleep 10")
    runner.run_script("expect A 'stall_reason~has not stopped in order'")
    runner.run_script("force A\nsleep 3\nsave-steps A 0,1,2")
    assert runner.job.invariants.last_epoch.base_commit.value == upload.commit.value


def test_retention_keeps_the_upload_that_a_force_has_not_seen():
    runner, store, upload = abandon_successor("no_witness=true")
    return_to_first_service(runner)
    runner.run_script("force A\nsleep 3\nsave-steps A 0,1,2")
    store.unreachable_hosts.clear()
    runner.run_script("sleep 40\nlose-disk 2\nstart 2\nsleep 40\nkill A\nstart A\nsleep 40")
    abandoned, newest = store.index.uploads
    assert abandoned == upload and newest.step > upload.step


def test_retention_deletes_the_upload_from_which_a_force_has_continued():
    runner, store, upload = abandon_successor("no_witness=true")
    store.unreachable_hosts.clear()
    return_to_first_service(runner)
    runner.run_script("force A\nsleep 10\nforce A\nsleep 3\nsave-steps A 0,1,2\nsleep 20")
    (newest,) = store.index.uploads
    assert newest.step > upload.step and newest.epoch.job.generation == 1


def stall_after_failed_seal():
    """The store rejects the writes of a stop. The groups then return with too few disks."""
    runner, store = start_job()
    access_index = store.access_index

    def fail_at_seal(service, request, on_result):
        store.is_read_only |= bool(request.index and request.index.is_sealed)
        access_index(service, request, on_result)

    store.access_index = fail_at_seal
    runner.run_script("drain 0 --force\ndrain 1 --force\ndrain 2 --force\nsleep 100")
    store.access_index = access_index
    erase_machines(runner, 1, 2)
    permit_next_run(runner)
    runner.run_script("start 0,1,2\nsleep 50\nexpect A 'stall_reason~recover --force'")
    assert get_status(runner).upload.error
    return runner, store


def test_force_is_accepted_once_the_store_has_recovered_from_a_failed_seal():
    runner, store = stall_after_failed_seal()
    store.is_read_only = False
    runner.run_script("force A\nsave-steps A 0,1,2")


def test_force_starts_no_epoch_while_the_store_accepts_only_reads():
    runner, store = stall_after_failed_seal()
    epoch = runner.job.invariants.last_epoch
    runner.run_script("force A\nsleep 30")
    assert runner.job.invariants.last_epoch == epoch
    store.is_read_only = False
    runner.run_script("save-steps A 0,1,2")


@parametrize_trigger("is_restarted", True, False, "no automatic takeover resumes from an upload")
def test_superseded_service_resumes_from_the_seal_of_its_successor(is_restarted):
    runner, store = start_job()
    runner.run_script("sleep 5\nstart B\nsleep 5\npause A\nreach 0,1,2 B\npower-off 0")
    runner.run_script("save-steps B 1,2 30")
    runner.world.blocked.add(("operator", "service-0"))
    runner.run_script("drain 1 --force\ndrain 2 --force\nsleep 10\nresume A\nsleep 3")
    runner.world.blocked.clear()
    sealed_step = store.index.uploads[-1].step
    assert store.index.is_sealed and sealed_step == runner.job.invariants.saved_step
    if is_restarted:
        runner.run_script("kill A,B\nstart A,B")
    return_to_first_service(runner)
    has_resumed = runner.job.invariants.saved_step > sealed_step
    if not has_resumed:
        runner.run_script("expect A 'stall_reason~is a standby'\ntake-over A\nsleep 10")
    runner.run_script("save-steps A 0,1,2")
    assert runner.job.invariants.last_epoch.base_commit.value.step == sealed_step
    check_promise(has_resumed)
