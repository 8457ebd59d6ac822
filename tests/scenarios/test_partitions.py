"""Links between groups fail while every group reaches the service."""

import itertools
import random

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from scenarios.runner import ScenarioRunner
from scenarios.scripted_job import create_value, recover_job

from epochfence.protocol import service_messages as messages
from epochfence.testing.simulator import member
from epochfence.testing.simulator.program import ProgramSettings

DETECTION_SECONDS = 1.0
PROBE_SECONDS = 1.5
TOPOLOGIES = {
    "direct": lambda groups: itertools.combinations(groups, 2),
    "star": lambda groups: ((groups[0], peer) for peer in groups[1:]),
    "ring": lambda groups: zip(groups, groups[1:] + groups[:1], strict=True),
}


class PartitionedJob:
    """Scripted groups whose all-reduce uses only the links of its topology."""

    def __init__(self, group_count, topology="star"):
        self.job = recover_job(group_count, group_count // 2 + 1)
        self.failed_links = set()
        self.passes_probes = False
        """True for a fault that affects only the all-reduce."""
        self._list_links = TOPOLOGIES[topology]
        self._probe_results = {}
        self._epoch_times = {}

    def cut_links(self, groups, peers):
        self.failed_links |= set(map(frozenset, itertools.product(groups, peers)))

    def _answer_probes(self):
        job = self.job
        for group in job.get_receivers(messages.ProbeLinks):
            probe = job.get_messages(messages.ProbeLinks, group)[-1]
            if self._probe_results.setdefault(id(probe), job.now + PROBE_SECONDS) <= job.now:
                self._probe_results[id(probe)] = float("inf")
                failed = [peer for peer in probe.groups if {group, peer} in self.failed_links]
                unreachable = () if self.passes_probes else tuple(failed)
                job.send_message(group, messages.LinksProbed(unreachable))

    def advance_groups(self):
        job, epoch = self.job, self.job.epoch
        self._answer_probes()
        failed = self.failed_links.intersection(map(frozenset, self._list_links(epoch.groups)))
        elapsed = job.now - self._epoch_times.setdefault(epoch.number, job.now)
        for group in job.responsive:
            peers = {peer for link in failed if group in link for peer in link} - {group}
            is_detected = elapsed > DETECTION_SECONDS and epoch.adopted is None
            job.heartbeat_fields[group]["unreachable"] = tuple(peers) if is_detected else ()
        if not failed and epoch.adopted is None:
            job.acknowledge_step(value=create_value(job.next_step))

    def save_step(self):
        """Return the groups of the next saved step. This fails after 60 s."""
        step = self.job.next_step
        self.job.wait_until(lambda: self.job.next_step > step, self.advance_groups)
        return self.job.epoch.groups

    def sample_stall_kinds(self, seconds):
        kinds, deadline = set(), self.job.now + seconds
        while self.job.now < deadline:
            self.advance_groups()
            self.job.run_tick()
            kinds.add(self.job.get_status().stall_kind)
        return kinds


@pytest.mark.parametrize("topology", TOPOLOGIES)
@pytest.mark.parametrize("group_count", [3, 9, 33])
@pytest.mark.parametrize("seed", range(3))
def test_bare_majority_continues(topology, group_count, seed):
    cluster = PartitionedJob(group_count, topology)
    majority = sorted(random.Random(seed).sample(range(group_count), group_count // 2 + 1))
    cluster.cut_links(majority, set(range(group_count)).difference(majority))
    assert cluster.save_step() == tuple(majority)


@pytest.mark.parametrize("seed", range(12))
def test_simulated_majority_continues_while_links_fail_in_turn(monkeypatch, seed):
    # test_runs.py covers the admission of a learner that evaluates between its iterations.
    monkeypatch.setattr(member, "select_program", lambda *_: ProgramSettings())
    generator = random.Random(seed)
    group_count = generator.choice((3, 4, 5, 7))
    groups, min_replicas = generator.sample(range(group_count), group_count), group_count // 2 + 1
    links = list(itertools.product(groups[:min_replicas], groups[min_replicas:]))
    all_groups = ",".join(map(str, range(group_count)))
    lines = [
        f"job {group_count=} {min_replicas=} update_seconds={generator.choice((0, 0.3))}",
        f"start A,{all_groups}",
        f"save-steps A {all_groups}",
    ]
    for link in generator.sample(links, len(links)):
        sender, receiver = generator.sample(link, 2)
        lines += [f"block {sender} {receiver}", f"sleep {generator.choice((0, 0.1, 1, 4))}"]
    majority = ",".join(map(str, sorted(groups[:min_replicas])))
    lines += [f"save-steps A {majority}", "unblock", f"save-steps A {all_groups}"]
    ScenarioRunner(seed).run_script("\n".join(lines))


def test_probes_of_a_large_job_cover_all_links_in_turn():
    cluster = PartitionedJob(151)
    cluster.cut_links(range(76), range(76, 151))
    assert cluster.save_step() == tuple(range(76))
    probes = cluster.job.get_messages(messages.ProbeLinks, 75)
    assert {len(probe.groups) for probe in probes} == {64}


@pytest.mark.parametrize("topology", TOPOLOGIES)
@pytest.mark.parametrize("faulty_groups", [(3, 4), (0, 1), (1, 3)])
def test_groups_that_pass_their_probes_do_not_alternate(topology, faulty_groups):
    cluster = PartitionedJob(5, topology)
    cluster.passes_probes = True
    healthy_groups = tuple(group for group in range(5) if group not in faulty_groups)
    cluster.cut_links(faulty_groups, healthy_groups)
    assert cluster.save_step() == healthy_groups


def test_update_of_an_unreachable_member_is_adopted_once():
    cluster = PartitionedJob(5)
    cluster.cut_links((0, 1), (2, 3, 4))
    cluster.passes_probes = True
    job = cluster.job

    def acknowledge_adopted_step():
        cluster.advance_groups()
        if job.epoch.adopted and 1 in job.epoch.groups:
            job.acknowledge_step(1)

    job.acknowledge_step(0, 1)
    assert job.wait_for_epoch(cluster.advance_groups).adopted
    job.wait_until(lambda: job.next_step == 12, acknowledge_adopted_step)
    assert job.epoch.groups == (2, 3, 4)


@pytest.mark.parametrize("passes_probes", [False, True])
def test_isolated_groups_report_a_stall_until_their_links_are_repaired(passes_probes):
    cluster = PartitionedJob(3)
    cluster.passes_probes = passes_probes
    cluster.cut_links((0,), (1, 2))
    cluster.cut_links((1,), (2,))
    cluster.sample_stall_kinds(6)
    assert cluster.sample_stall_kinds(70) == {"failed_links"}
    assert "groups 0, 1, 2" in cluster.job.get_status().stall_reason
    cluster.failed_links.clear()
    cluster.save_step()
    assert cluster.sample_stall_kinds(1) == {None}


@parametrize_trigger("stops_minority", True, False, "an epoch reveals only the links of one center")
def test_majority_of_a_star_continues_if_only_the_all_reduce_is_partitioned(stops_minority):
    cluster = PartitionedJob(15)
    cluster.passes_probes = True
    cluster.cut_links(range(7), range(7, 15))
    job, step, started_at = cluster.job, cluster.job.next_step, cluster.job.now
    while job.next_step == step and job.now < started_at + 60:
        if stops_minority and job.now > started_at + 20 and 0 in job.responsive:
            job.kill_groups(*range(7))
        cluster.advance_groups()
        job.run_tick()
    check_promise(job.next_step > step, job.get_status().stall_reason)
    assert job.epoch.groups == tuple(range(7, 15))


@pytest.mark.parametrize("failed_link_count", [6, 2])
def test_majority_continues_beside_a_partly_connected_group(failed_link_count):
    cluster, majority = PartitionedJob(11, "direct"), range(5, 11)
    cluster.cut_links(range(1, 5), majority)
    cluster.cut_links([0], majority[:failed_link_count])
    step = cluster.job.next_step
    cluster.job.wait_until(lambda: cluster.job.next_step > step, cluster.advance_groups)
