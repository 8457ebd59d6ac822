"""A group consists of the ranks of one start."""

from scenarios.runner import ScenarioRunner


def test_rank_of_a_frozen_machine_does_not_join_the_replacement():
    runner = ScenarioRunner(seed=0)
    runner.run_script("job group_count=3 min_replicas=2 group_size=2")
    job, world = runner.job, runner.world
    job.start_ids[2] = "frozen"
    runner.run_script("start A,0,1,2\nsave-steps A 0,1,2\npause 2\nsave-steps A 0,1")
    frozen_rank = job.members[2][1]
    job.members[2][0].kill(is_silent=True)
    job.members[2], job.start_ids[2] = [None, None], "replacement"
    job.erase_disks(2)
    job.start_member(2, 0)
    world.run_until(world.now + 1)
    frozen_rank.resume()
    world.run_until(world.now + 10)
    assert job.members[2][0].leader.machine.ranks.get_missing() == [1]
    runner.run_script("start 2\nsave-steps A 0,1,2")
