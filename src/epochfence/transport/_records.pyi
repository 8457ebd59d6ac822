from typing import final

MAX_PLAINTEXT_BYTES: int
TAG_BYTES: int

@final
class RecordStream:
    """One direction of a connection. records.h documents the methods."""

    bypasses_cache: bool
    def __new__(cls, key: bytes, encrypt_address: int, decrypt_address: int, /) -> RecordStream: ...
    @property
    def received_bytes(self) -> int: ...
    @property
    def buffered_bytes(self) -> int: ...
    @property
    def has_unread_bytes(self) -> bool: ...
    def send_buffers(
        self,
        descriptor: int,
        flags: int,
        timeout_seconds: float,
        buffers: list[bytes | memoryview],
        deadline: float,
        /,
    ) -> int: ...
    def receive_buffers(
        self, descriptor: int, flags: int, timeout_seconds: float, buffers: list[memoryview], /
    ) -> int: ...
    def encrypt_bytes(self, data: bytes | memoryview, /) -> bytes: ...
    def decrypt_bytes(self, data: bytes, /) -> tuple[bytes, bytes]:
        """Return the plaintext of the whole records in `data`, and the bytes that follow them."""
