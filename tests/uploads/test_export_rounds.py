"""Ranks that share a link write and verify their files of an export in overlapping rounds."""

from pathlib import Path

import pytest
from uploads.test_shared_exports import TransposedTrainer

from epochfence.checkpoint import export, rounds
from epochfence.checkpoint.file import read_export
from epochfence.checkpoint.rounds import MAX_WRITE_ROUND_COUNT, plan_rounds
from epochfence.protocol.records import Address
from epochfence.storage.export_file import get_rank_path


def plan_rounds_on_hosts(*group_hosts):
    """Each argument has one character per rank of a group, which is that rank's host."""
    sources = {
        group: tuple(Address(host, 1) for host in hosts) for group, hosts in enumerate(group_hosts)
    }
    return plan_rounds(Path("export"), sources)


@pytest.mark.parametrize(
    ("group_hosts", "expected_write_round_count"),
    [
        (["a"], 1),
        (["abcd"], 1),
        (["abab"], 1),
        (["aabb", "cccc"], 2),
        (["aaabbbb"], 3),
        (["a" * 20], MAX_WRITE_ROUND_COUNT),
    ],
)
def test_each_rank_verifies_once_after_its_only_write(group_hosts, expected_write_round_count):
    locations = plan_rounds_on_hosts(*group_hosts)
    assert len(locations) == expected_write_round_count + 1
    for rank in range(len(group_hosts[0])):
        phases = [location.get_rank_phase(rank) for location in locations]
        assert list(filter(None, phases)) == ["write", "verify"]


def test_inner_rounds_use_both_directions_of_each_link():
    for location in plan_rounds_on_hosts("aaaabbbb")[1:-1]:
        for ranks in (range(4), range(4, 8)):
            assert sorted(filter(None, map(location.get_rank_phase, ranks))) == ["verify", "write"]


@pytest.fixture
def shared_link(monkeypatch):
    """The members of a test cluster have distinct host addresses, and so would need one round."""
    monkeypatch.setattr(export, "MIN_SHARED_EXPORT_BYTES", 0)
    monkeypatch.setattr(rounds, "_count_ranks_per_link", lambda sources: len(sources[0]))


@pytest.mark.usefixtures("shared_link")
@pytest.mark.parametrize("damaged_rank", [None, 0, 1, 2])
def test_write_that_is_lost_at_the_end_of_any_round_is_detected(
    start_job, tmp_path, monkeypatch, damaged_rank
):
    job, errors = start_job(TransposedTrainer, group_count=3, group_size=3), []
    request_holders = export._Lease._request_holders

    def request_and_lose_write(lease, location, timeout):
        errors.append(request_holders(lease, location, timeout))
        if damaged_rank is not None and location.get_rank_phase(damaged_rank) == "write":
            path = get_rank_path(Path(location.directory), damaged_rank)
            with path.open("r+b") as file:
                file.seek(path.stat().st_size // 2)
                file.write(bytes(64))
        return errors[-1]

    monkeypatch.setattr(export._Lease, "_request_holders", request_and_lose_write)
    info = export.export_from_service(job.addresses, job.token, tmp_path / "export")
    assert [read_export(tmp_path / "export", rank)[1] for rank in range(3)] == [info] * 3
    if damaged_rank is None:
        assert errors == [""] * 5  # One round stages, three write, and the last one only verifies.
    else:
        assert errors[:-1] == [""] * (damaged_rank + 2)
        assert f"rank-{damaged_rank}.safetensors does not match its checksum" in errors[-1]


@pytest.mark.usefixtures("shared_link")
def test_next_holder_verifies_the_writes_of_a_killed_one(start_job, tmp_path, monkeypatch):
    job, errors = start_job(TransposedTrainer, group_count=5, group_size=2), []
    request_holders = export._Lease._request_holders

    def kill_and_request(lease, location, timeout):
        if location.round_index == 1:
            job.kill(*job.get_members(2))
        errors.append(request_holders(lease, location, timeout))
        return errors[-1]

    monkeypatch.setattr(export._Lease, "_request_holders", kill_and_request)
    info = export.export_from_service(job.addresses, job.token, tmp_path / "export")
    assert errors == [""] * 4
    assert [read_export(tmp_path / "export", rank)[1] for rank in range(2)] == [info] * 2
