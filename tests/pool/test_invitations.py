"""The datagrams that lead a machine with an empty disk to the active service."""

from types import SimpleNamespace

from epochfence.launcher.pool.invitations import MIN_HOST_LIMIT, Invitations, merge_hosts
from epochfence.protocol.records import Address

ADDRESS = Address("127.0.0.1", 4000)


def create_invitations(token="token", run_id="run"):
    return Invitations(SimpleNamespace(quorum=(ADDRESS,), token=token, run_id=run_id))


def test_only_an_intact_invitation_of_the_same_run_and_token_is_accepted():
    datagram = create_invitations().encode_invitation(ADDRESS)
    assert create_invitations().decode_invitation(datagram) == ADDRESS
    assert create_invitations(token="other").decode_invitation(datagram) is None
    assert create_invitations(run_id="other").decode_invitation(datagram) is None
    for changed in (b"", datagram[:-1], datagram + b"1"):
        assert create_invitations().decode_invitation(changed) is None


def test_absent_hosts_are_kept_up_to_a_limit():
    hosts = merge_hosts(("absent", "present"), ["present", "new"])
    assert hosts == ("present", "new", "absent") == merge_hosts(hosts, ())
    for index in range(2 * MIN_HOST_LIMIT):
        hosts = merge_hosts(hosts, ["present", f"host-{index}"])
    assert len(hosts) == MIN_HOST_LIMIT and "present" in hosts
