"""A process that has not run a step cannot show that a change of the state is a memory fault."""

from member.test_multi_bit_corruption import SimultaneousWriteTrainer


def test_restarted_group_does_not_refute_a_write_of_all_groups(create_job):
    job = create_job(SimultaneousWriteTrainer, group_count=2, min_replicas=2)
    restarted, survivor = members = job.get_all_members()
    for flag in ("write", "submit"):
        job.set_flag(flag, *members)
    job.start_all()
    for group in range(2):
        job.wait_for_event("blocked", group=group)
    job.restart(restarted)
    restarted.is_exit_expected = survivor.is_exit_expected = True
    job.wait_until(lambda status: status.counters["removals"] > 0)
    job.wait_until(lambda status: status.group_details[0].state != "absent")
    job.clear_flag("submit", survivor)
    assert job.wait_for_exit(survivor) == [1]
    assert "was modified outside the update" in survivor.read_log()
    assert max(event.index for event in job.get_events("saved")) == 4
