"""The service's memory does not grow with the product of the learner count and the group count."""

import tracemalloc

import msgspec
from msgspec.structs import replace
from scenarios.runner import ScenarioRunner
from scenarios.scripted_job import CHECKPOINT, create_epoch, create_report, recover_job

from epochfence.protocol import service_messages as messages
from epochfence.quorum.admission.sessions import expand_report
from epochfence.quorum.epochs.operations import fail_operation
from epochfence.quorum.machine import QuorumMachine
from epochfence.quorum.settings import QuorumSettings


def test_simultaneous_learners_get_their_sources_in_batches():
    job, learners = recover_job(96), range(40)
    job.kill_groups(*learners)
    job.wait_for_epoch()
    for group in learners:
        job.positions[group] = messages.Position(0, CHECKPOINT.checksums, True)
        job.connect_group(group, create_report(job.log[0]))
    batches = []
    for _ in range(3):
        job.clear_messages()
        job.run_tick()
        batches.append(job.get_receivers(messages.OpenTransfer))
    assert list(map(len, batches)) == [16, 16, 8]
    assert set().union(*batches) == set(learners)


def test_reports_share_their_old_epoch_records():
    state = QuorumMachine(QuorumSettings(2048, 2), (), 2, 0.0).state
    state.recovery.mark_complete(0.0)
    epoch = create_epoch(2048)
    report = create_report(epoch)
    membership = replace(report.membership, proposals=(replace(epoch, number=2),))
    encoding = msgspec.msgpack.encode(replace(report, membership=membership))
    tracemalloc.start()
    try:
        reports = [
            expand_report(state, group, msgspec.msgpack.decode(encoding, type=messages.Report))
            for group in state.groups[:128]
        ]
        retained_bytes, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert all(report.membership == membership for report in reports)
    assert retained_bytes < 1 << 20


def test_dropped_growth_leaves_only_connected_groups_in_the_table():
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=3 min_replicas=2
        start A,0,1,2
        save-steps A 0,1,2
        resize A 200 101
        start 3
        wait A group_limit=200
        save-steps A 0,1,2 10
    """)
    machine = runner.job.services[0].machine
    assert len(machine.get_status().group_details) == 200
    fail_operation(machine.state, "the operator's command has ended")
    runner.run_script("wait A group_limit=3\nsave-steps A 0,1,2")
    assert len(machine.state.groups) == 4
