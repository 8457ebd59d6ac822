"""The leader's part of an audited step. It starts no all-reduce before the service's verdict."""

from collections.abc import Callable

from epochfence.group.context import Gather, GroupContext
from epochfence.protocol.rank_messages import Compute, Computed
from epochfence.protocol.service_messages import AuditDirective, AuditReport

_Order = tuple[int, int, int]


class StepAudit:
    """A *probe* is a discarded computation of another group's batch."""

    def __init__(self, context: GroupContext) -> None:
        self._context = context
        self._digests: dict[int, tuple[str, ...]] = {}
        """By batch, the digest of each rank's probe."""
        self._requested: list[int] = []
        self._probe: tuple[int, Gather[Computed]] | None = None
        self._sent: AuditReport | None = None
        self._passed_order: _Order | None = None

    @property
    def is_waiting(self) -> bool:
        return self._sent is not None and self._probe is None

    def repeat_report(self) -> None:
        self._sent = None

    def handle_directive(self, directive: AuditDirective) -> None:
        self._requested += directive.batch_indexes
        if directive.is_passed:
            self._passed_order = (directive.epoch, directive.step, directive.attempt)

    def add_reply(self, rank: int, reply: Computed) -> bool:
        """Return whether `reply` completes a probe."""
        if self._probe is None or not self._probe[1].add_reply(rank, reply.request_id, reply):
            return False
        (batch_index, gather), self._probe = self._probe, None
        self._digests[batch_index] = tuple(each.batch_digest for each in gather.get_replies())
        return True

    def advance(
        self,
        order: _Order,
        own_batch: tuple[int, tuple[str, ...]],
        create_probe: Callable[[int, int], Compute],
    ) -> bool:
        """Return whether the attempt `order` has passed. Call this once the gradient is finished.

        `create_probe` takes a request id and a batch index.
        """
        if self._passed_order == order:
            return True
        report = AuditReport(*order, *own_batch, dict(self._digests))
        if report != self._sent:
            self._sent = report
            self._context.send_message(report)
        self._requested = [index for index in self._requested if index not in self._digests]
        if self._requested and self._probe is None:
            gather: Gather[Computed] = self._context.create_gather()
            self._probe = (self._requested[0], gather)
            self._context.broadcast_command(create_probe(gather.request_id, self._requested[0]))
        return False
