"""Passes the service's requests for checkpoint stripes to the ranks, and gathers their answers."""

from msgspec.structs import replace

from epochfence.group.context import Gather, GroupContext
from epochfence.protocol import rank_messages as ranks
from epochfence.protocol.records import RestorePoints, Snapshot, find_stripe
from epochfence.protocol.service_messages import (
    CheckpointWritten,
    CopyCheckpoint,
    StripeCopied,
    WriteCheckpoint,
)
from epochfence.protocol.stripe_sources import select_sources
from epochfence.protocol.uploads import StripeUploaded, UploadStripe


class GroupCheckpoints:
    """The service's ids repeat in another term, while a write may outlast its term."""

    def __init__(self, context: GroupContext) -> None:
        self._context = context
        self._write: tuple[int | None, int, Gather[CheckpointWritten]] | None = None
        """The session of the request, its id there, and the ranks' replies."""
        self._copy: tuple[int | None, int, Gather[StripeCopied]] | None = None
        self._upload: tuple[int | None, int, Gather[StripeUploaded]] | None = None
        self._own_write: Gather[CheckpointWritten] | None = None

    def handle_request(self, message: WriteCheckpoint | CopyCheckpoint | RestorePoints) -> None:
        context = self._context
        if isinstance(message, RestorePoints):
            context.persist_record(replace(context.membership, restore_points=message))
            stripes = tuple(
                (point.commit.checkpoint, own_stripe)
                for point in message.points
                if (own_stripe := find_stripe(point.holders, context.group))
            )
            context.broadcast_command(ranks.KeepStripes(stripes))
            return
        stripe = find_stripe(message.holders, context.group)
        assert stripe is not None
        if isinstance(message, WriteCheckpoint):
            self._write = (context.session, message.checkpoint_id, context.create_gather())
            write = ranks.WriteStripe(self._write[2].request_id, message.snapshot, stripe)
            context.broadcast_command(write)
            return
        self._copy = (context.session, message.request_id, context.create_gather())
        for rank in context.joined_ranks:
            sources = select_sources(message.sources, message.offers, rank)
            copy = ranks.CopyStripe(self._copy[2].request_id, message.snapshot, stripe, sources)
            context.send_command(rank, copy)

    def start_upload(self, message: UploadStripe) -> None:
        context = self._context
        self._upload = (context.session, message.request_id, context.create_gather())
        context.broadcast_command(replace(message, request_id=self._upload[2].request_id))

    def store_own_stripe(self, snapshot: Snapshot) -> bool | None:
        """Write the epoch's stripe without a request. Return the success, or None until it ends."""
        context, epoch = self._context, self._context.membership.epoch
        if self._own_write is None:
            if not (epoch and (stripe := find_stripe(epoch.holders, context.group))):
                return False
            self._own_write = context.create_gather()
            self._write = (None, 0, self._own_write)
            write = ranks.WriteStripe(self._own_write.request_id, snapshot, stripe)
            context.broadcast_command(write)
        is_running = self._write is not None and self._write[2] is self._own_write
        return (
            None if is_running and not self._own_write.is_complete else self._own_write.is_complete
        )

    def cancel_write(self) -> None:
        self._write = None

    def handle_reply(
        self, rank: int, reply: CheckpointWritten | StripeCopied | StripeUploaded
    ) -> None:
        context = self._context
        if isinstance(reply, CheckpointWritten) and self._write:
            session, checkpoint_id, written = self._write
            if written.add_reply(rank, reply.checkpoint_id, reply) and session == context.session:
                context.send_message(CheckpointWritten(checkpoint_id))
        elif isinstance(reply, StripeUploaded) and self._upload:
            session, request_id, uploaded = self._upload
            if uploaded.add_reply(rank, reply.request_id, reply) and session == context.session:
                error = max(each.error for each in uploaded.get_replies())
                context.send_message(StripeUploaded(request_id, error))
        elif isinstance(reply, StripeCopied) and self._copy:
            session, request_id, copied = self._copy
            if copied.add_reply(rank, reply.request_id, reply) and session == context.session:
                worst = max(copied.get_replies(), key=lambda r: (r.is_data_missing, r.error))
                context.send_message(replace(worst, request_id=request_id))
