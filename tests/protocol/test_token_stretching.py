"""A process stretches its token once, however many of its threads connect at the same time."""

import hashlib
import threading
from concurrent.futures import ThreadPoolExecutor

from epochfence.transport.credentials import stretch_secret

THREAD_COUNT = 8


def test_concurrent_callers_share_one_computation(monkeypatch):
    secret, secrets, scrypt = b"a secret that no other test uses", [], hashlib.scrypt
    barrier = threading.Barrier(THREAD_COUNT)

    def record_scrypt(password, **keywords):
        secrets.append(password)
        return scrypt(password, **keywords)

    def stretch_together(_):
        barrier.wait()
        return stretch_secret(secret)

    monkeypatch.setattr(hashlib, "scrypt", record_scrypt)
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        assert len(set(executor.map(stretch_together, range(THREAD_COUNT)))) == 1
    assert secrets.count(secret) == 1
