"""A slow name server delays only the first lookup of a host."""

import queue
import socket
import time

import pytest

from epochfence.transport import names


@pytest.fixture
def answers(monkeypatch):
    """Each lookup counts as slow, and blocks until this queue has an IP address or an error."""
    pending = queue.Queue()

    def get_address_info(*_, **__):
        if isinstance(answer := pending.get(timeout=10), OSError):
            raise answer
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (answer, 0))]

    monkeypatch.setattr(socket, "getaddrinfo", get_address_info)
    monkeypatch.setattr(names, "SLOW_LOOKUP_SECONDS", -1.0)
    monkeypatch.setattr(names, "_slow_results", {})
    return pending


def complete_refresh(answers, answer):
    answers.put(answer)
    deadline = time.monotonic() + 10
    while names._refreshing_hosts:
        assert time.monotonic() < deadline
        time.sleep(0.005)


def test_later_lookups_return_at_once_and_follow_changes(answers, caplog):
    answers.put("127.0.0.2")
    assert names.resolve_host("quorum.test") == ["127.0.0.2"]
    assert "resolving the host name 'quorum.test' took" in caplog.text
    assert names.resolve_host("quorum.test") == ["127.0.0.2"]
    complete_refresh(answers, "127.0.0.3")
    assert names.resolve_host("quorum.test") == ["127.0.0.3"]
    complete_refresh(answers, socket.gaierror("deleted"))
    answers.put(socket.gaierror("deleted"))
    with pytest.raises(socket.gaierror):
        names.resolve_host("quorum.test")
