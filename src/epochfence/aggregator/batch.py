"""Orders the messages of one frame into runs of one type, which the parent handles at once."""

from collections.abc import Iterator
from typing import Any

from msgspec import Raw, Struct

from epochfence.aggregator.frames import MAX_BATCH_BYTES, ChildMessages, MessageRun
from epochfence.protocol.columns import encode_columns
from epochfence.transport.framing import encode_payload


class MessageBatch:
    """It keeps the order within each tunnel, and that of the tunnels' first messages."""

    def __init__(self) -> None:
        self.message_count = 0
        self._runs: list[tuple[type, list[int], list[Any]]] = []
        self._last_run_indexes: dict[int, int] = {}

    def add_message(self, tunnel_id: int, message: object, *, is_first: bool = False) -> None:
        runs, message_type = self._runs, type(message)
        index = max(0, len(runs) - 1) if is_first else self._last_run_indexes.get(tunnel_id, 0)
        while index < len(runs) and runs[index][0] is not message_type:
            index += 1
        if index == len(runs):
            runs.append((message_type, [], []))
        runs[index][1].append(tunnel_id)
        runs[index][2].append(message)
        self._last_run_indexes[tunnel_id] = index
        self.message_count += 1

    def create_frame(self) -> ChildMessages[Any]:
        runs: list[MessageRun[Any]] = []
        for message_type, tunnel_ids, messages in self._runs:
            if len(messages) > 1 and issubclass(message_type, Struct):
                runs.append(MessageRun(tunnel_ids, messages[0], encode_columns(messages)))
            else:
                runs += map(MessageRun, ([tunnel_id] for tunnel_id in tunnel_ids), messages)
        return ChildMessages(runs)

    def iter_payloads(self) -> Iterator[Raw]:
        """Yield the encoded frames of this batch, of at most MAX_BATCH_BYTES or one message."""
        payload, middle = encode_payload(self.create_frame()), self.message_count // 2
        if len(payload) <= MAX_BATCH_BYTES or not middle:
            yield Raw(payload)
            return
        entries = [entry for _, *run in self._runs for entry in zip(*run, strict=True)]
        for half in (entries[:middle], entries[middle:]):
            batch = MessageBatch()
            for tunnel_id, message in half:
                batch.add_message(tunnel_id, message, is_first=True)
            yield from batch.iter_payloads()
