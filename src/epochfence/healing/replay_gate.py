"""A rank's side of a replay that all ranks of its group run together. See `group.replay_order`."""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass, field

from epochfence.healing.download import DownloadCancelledError
from epochfence.protocol.rank_messages import RankReply, ReplayRequested


@dataclass(slots=True)
class _Request:
    step: int
    replay: Callable[[], None]
    cancelled: threading.Event
    is_granted: bool = False
    outcome: Future[None] = field(default_factory=Future)


class ReplayGate:
    """Only a command of the leader ends a request, so a grant finds one on all ranks or on none."""

    def __init__(
        self,
        changed: threading.Condition,
        stopped: threading.Event,
        run_on_trainer: Callable[[Callable[[], None]], object],
        send_reply: Callable[[RankReply], None],
    ) -> None:
        self._changed, self._stopped = changed, stopped
        self._run_on_trainer, self._send_reply = run_on_trainer, send_reply
        self.round_id = 0
        """It is 0 if the ranks replay independently."""
        self.needs_snapshot = False
        """The ranks had different steps, so none may continue from its own."""
        self._request: _Request | None = None

    def begin_round(self, round_id: int) -> None:
        """Repeat the pending request, or end it if its attempt has been cancelled."""
        with self._changed:
            self.round_id = round_id
            if self._request and self._request.cancelled.is_set():
                self._request = None
                self._changed.notify_all()
            elif self._request:
                self._send_reply(ReplayRequested(round_id, self._request.step))

    def grant_request(self) -> None:
        with self._changed:
            request, self._request, self.needs_snapshot = self._request, None, False
            assert request is not None, "the leader grants only what every rank has requested"
            request.is_granted = True

        def run_replay() -> None:
            try:
                request.replay()
                request.outcome.set_result(None)
            except Exception as error:
                request.outcome.set_exception(error)
            with self._changed:
                self._changed.notify_all()

        self._run_on_trainer(run_replay)

    def run_when_granted(
        self, step: int, replay: Callable[[], None], cancelled: threading.Event
    ) -> None:
        """Block the heal's thread until the training thread has run `replay`."""
        request = _Request(step, replay, cancelled)

        def has_ended() -> bool:
            is_voided = self._request is not request and not request.is_granted
            return is_voided or request.outcome.done() or self._stopped.is_set()

        with self._changed:
            if not cancelled.is_set():
                self._request = request
                self._send_reply(ReplayRequested(self.round_id, step))
                self._changed.wait_for(has_ended)
        if not request.outcome.done():
            raise DownloadCancelledError
        request.outcome.result()
