"""Which machines fill which vacancies."""

import pytest

from epochfence.pool.candidates import Candidate, Team
from epochfence.pool.planner import Limits, plan_assignments

EPOCH = (0, 5)


def create_machine(position, domain=""):
    return Candidate(f"m{position}", domain, {position: EPOCH})


def plan(vacancies, spares=(), *, size=3, empty=9, moved=9, missing=0, domains=None, may_mix=True):
    """Return the plan for the teams that have a position in `vacancies`."""
    starts = sorted({position - position % size for position in vacancies})
    teams = []
    for positions in (range(start, start + size) for start in starts):
        held = (position for position in positions if position not in vacancies)
        domain = (domains or {}).get(positions.start, "")
        teams.append(Team(positions, {p: create_machine(p, domain) for p in held}))
    newest = dict.fromkeys(range(max(starts) + size), EPOCH)
    return plan_assignments(teams, spares, Limits(newest, empty, moved, missing, may_mix))


def create_spares(*domains):
    return [Candidate(f"s{index}", domain, {}) for index, domain in enumerate(domains)]


def test_spares_come_before_moves():
    assert plan({1, 4}, create_spares("", "")) == {"s0": 1, "s1": 4}


def test_most_broken_group_is_dismantled():
    assert plan({1, 4, 6, 7}, moved=0) == {"m8": 1}


def test_spare_waits_if_it_completes_no_group():
    assert plan({1, 2}, create_spares("")) == {}


def test_four_broken_groups_of_three_form_two_without_moving_a_vote():
    assert plan({1, 4, 7, 10}, moved=0) == {"m11": 1, "m8": 4}


def test_vote_moves_only_within_the_limit():
    assert plan({1, 3}, size=2, moved=0) == {}
    assert plan({1, 3}, size=2, moved=1) == {"m2": 1}


def test_group_moves_to_a_leader_that_cannot_move():
    assert plan({0, 4, 5}, moved=0) == {"m2": 4, "m1": 5}


def test_stalled_job_completes_the_groups_that_have_votes():
    assert plan({0, 4, 5}, missing=1) == {"m2": 4, "m1": 5}


def test_nothing_moves_if_the_job_stays_below_its_minimum():
    assert plan({1, 4}, missing=2) == {}


def test_empty_leaders_are_limited():
    assert plan({0, 3}, create_spares("", ""), empty=1) == {"s0": 0}


@pytest.mark.parametrize(("epoch", "expected"), [(EPOCH, {"old": 0}), ((0, 4), {})])
def test_only_the_newest_disk_of_a_position_has_its_vote(epoch, expected):
    assert plan({0}, [*create_spares(""), Candidate("old", "", {0: epoch})], empty=0) == expected


def test_group_stays_in_its_failure_domain():
    assert plan({1}, create_spares("a", "b"), domains={0: "b"}) == {"s1": 1}
    assert plan({1, 4, 7}, moved=0, domains={0: "a", 3: "a", 6: "b"})["m5"] == 1


def test_empty_group_waits_for_the_machines_of_one_domain():
    assert plan({0, 1}, create_spares("a", "b"), size=2, may_mix=False) == {}
    assert plan({0, 1}, create_spares("a", "b", "b"), size=2, may_mix=False) == {"s1": 0, "s2": 1}


class CountedCandidate(Candidate):
    __slots__ = ()
    read_count = 0

    def __getattribute__(self, name):
        CountedCandidate.read_count += 1
        return super().__getattribute__(name)


@pytest.mark.parametrize("has_spares", [True, False])
def test_work_per_machine_does_not_grow_with_the_pool(has_spares):
    def count_reads(team_count):
        machines = [CountedCandidate(f"m{i}", str(i % 4), {}) for i in range(2 * team_count)]
        teams = [
            Team(range(2 * i, 2 * i + 2), {} if has_spares else {2 * i: machines[i]})
            for i in range(team_count)
        ]
        CountedCandidate.read_count = 0
        assert plan_assignments(teams, machines * has_spares, Limits({}, team_count, 0, 0))
        return CountedCandidate.read_count

    assert count_reads(400) < 5 * count_reads(100)
