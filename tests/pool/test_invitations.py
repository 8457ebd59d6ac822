"""The datagrams that lead a machine with an empty disk to the active service."""

from epochfence.launcher.pool.invitations import MIN_HOST_LIMIT, merge_hosts
from epochfence.transport.datagrams import decode_datagram, encode_datagram


def test_only_an_intact_datagram_with_the_same_key_is_accepted():
    datagram = encode_datagram(b"key", b"host:4000")
    assert decode_datagram(b"key", datagram) == b"host:4000"
    assert decode_datagram(b"other", datagram) is None
    for changed in (b"", datagram[:-1], datagram + b"1"):
        assert decode_datagram(b"key", changed) is None


def test_absent_hosts_are_kept_up_to_a_limit():
    hosts = merge_hosts(("absent", "present"), ["present", "new"])
    assert hosts == ("present", "new", "absent") == merge_hosts(hosts, ())
    for index in range(2 * MIN_HOST_LIMIT):
        hosts = merge_hosts(hosts, ["present", f"host-{index}"])
    assert len(hosts) == MIN_HOST_LIMIT and "present" in hosts
