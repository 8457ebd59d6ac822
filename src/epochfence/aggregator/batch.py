"""Orders the messages of one frame into runs of one type, which the parent handles at once."""

from itertools import chain
from typing import Any

from epochfence.aggregator.frames import ChildMessages


class MessageBatch:
    """It keeps the order within each tunnel, and that of the tunnels' first messages."""

    def __init__(self) -> None:
        self.message_count = 0
        self._runs: list[tuple[type, list[int], list[object]]] = []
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
        tunnel_ids = chain.from_iterable(run[1] for run in self._runs)
        return ChildMessages([*tunnel_ids], [*chain.from_iterable(run[2] for run in self._runs)])
