import pytest

from epochfence.group.links import TRIM_INTERVAL_COMMAND_COUNT, RankLinks
from epochfence.protocol.columns import MessageColumns
from epochfence.protocol.rank_messages import (
    Join,
    LinkPosition,
    RankDescription,
    RankHeartbeat,
    Rollback,
)
from epochfence.protocol.records import Address

COMMAND_COUNT = 10 * TRIM_INTERVAL_COMMAND_COUNT


def create_join(rank, command_count=0):
    description, position = RankDescription(None, "layout", 1, 9, True), LinkPosition(command_count)
    return Join(0, rank, 4, rank, Address("host", rank), description, link=position)


@pytest.mark.parametrize("receivers", [(0, 1, 2, 3), (0, 1, 2)], ids=["complete", "incomplete"])
@pytest.mark.parametrize("lag", [0, 3, 30])
def test_only_unconfirmed_commands_are_kept_and_resent(receivers, lag):
    links, commands = RankLinks(4), [*map(Rollback, range(COMMAND_COUNT))]
    for rank in (1, 2, 3):
        links.add_link(create_join(rank))
    for sent_count, command in enumerate(commands, 1):
        links.record_command(receivers, command)
        counts = {"command_count": [sent_count, sent_count - lag, sent_count][: len(receivers) - 1]}
        heartbeats = MessageColumns(RankHeartbeat(), len(receivers) - 1, counts)
        assert links.accept_replies(list(receivers[1:]), heartbeats)
        assert len(links._pending_commands) <= lag + TRIM_INTERVAL_COMMAND_COUNT
    received_count = COMMAND_COUNT - lag
    assert links.take_missed_commands(create_join(2, received_count)) == commands[received_count:]
    assert links.take_missed_commands(create_join(1, COMMAND_COUNT)) == []
