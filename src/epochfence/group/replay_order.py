"""Makes the ranks of a group replay the same updates, which may run collectives. No I/O.

Each rank holds its next update and requests it. Once all have requested one step, the leader grants
it. A granted update is applied even if the heal ends, as every rank gets the same commands.
"""

from collections.abc import Collection

from epochfence.group.context import GroupContext
from epochfence.protocol import rank_messages as ranks


class ReplayOrder:
    def __init__(self, context: GroupContext) -> None:
        self._context = context
        self._round_id = 0
        self._requested_steps: dict[int, int] = {}
        """By rank, in the current round."""
        self._is_restarted = False
        """All ranks return to the snapshot, so their earlier positions are irrelevant."""

    def begin_round(self) -> int:
        """Void all requests, and return the id that the next Heal or RestartReplay announces."""
        self._round_id, self._requested_steps = self._context.create_gather().request_id, {}
        return self._round_id

    def record_request(self, rank: int, request: ranks.ReplayRequested) -> None:
        if request.round_id == self._round_id:
            self._requested_steps[rank] = request.step

    def advance(self, finished_ranks: Collection[int]) -> bool:
        """`finished_ranks` hold the target. Return whether the ranks return to the snapshot."""
        context, requested = self._context, self._requested_steps
        steps = set(requested.values())
        has_finished_rank = not self._is_restarted and bool(set(finished_ranks) - requested.keys())
        if len(steps) > 1 or (steps and has_finished_rank):
            self._is_restarted = True
            context.broadcast_command(ranks.RestartReplay(self.begin_round()))
            return True
        if len(requested) == context.group_size:
            self._requested_steps, self._is_restarted = {}, False
            context.broadcast_command(ranks.GrantReplay())
        return False
