"""The wire forms of the messages that grow with the job, and that every group sends or gets.

Unpacked, a burst of proposals overflows the queue of the service's link, and the epoch starts only
after a retransmission timeout.
"""

import zlib
from collections.abc import Iterable
from functools import lru_cache
from itertools import accumulate, islice, pairwise
from typing import Generic, TypeVar

import msgspec
from msgspec.structs import replace

from epochfence.errors import ProtocolError
from epochfence.protocol.discovery import MoveSession
from epochfence.protocol.records import (
    Address,
    EpochRecord,
    Message,
    RestorePoints,
    ScheduleRevision,
    Snapshot,
    StepValue,
)
from epochfence.protocol.service_messages import (
    Acknowledge,
    Directive,
    FromService,
    PackedProposal,
    Propose,
    Report,
    ToService,
    Vote,
)
from epochfence.transport.framing import MAX_FRAME_BYTES, encode_payload

MIN_PACKED_ADDRESS_COUNT = 256
MIN_PACKED_GROUP_COUNT = 16
MIN_PACKED_RANK_COUNT = 8
MIN_PACKED_COMMIT_RANK_COUNT = 256
RECENT_RECORD_COUNT = 4
RecordT = TypeVar("RecordT")


class PackedDirective(Message, frozen=True):
    directive: Directive
    addresses: bytes = b""
    """The compressed columns of `directive.addresses`, in which a machine's ranks share a host."""
    commit_records: tuple[bytes, bytes] | None = None
    """The commit's value and checkpoint. A leader mostly knows both, and then decodes neither."""


class PackedReport(Message, frozen=True):
    message: Report | Vote
    records: bytes
    """The report's records that list all groups. The service decodes equal ones only once."""


class PackedAcknowledge(Message, frozen=True):
    message: Acknowledge
    value: bytes
    """This has all ranks' checksums. The service decodes equal values only once."""


ToServiceWire = ToService | PackedReport | PackedAcknowledge | MoveSession
FromServiceWire = FromService | PackedDirective | MoveSession
PACKED_TYPES = frozenset({PackedProposal, PackedDirective})
_Records = tuple[
    EpochRecord | None, tuple[EpochRecord, ...], ScheduleRevision | None, RestorePoints
]
_records_decoder = msgspec.msgpack.Decoder(_Records)
_EMPTY_VALUE, _EMPTY_SNAPSHOT = StepValue(0, (), ()), Snapshot(0, ())
_columns_decoder = msgspec.msgpack.Decoder(tuple[dict[int, int], list[str], list[int]])
_Deltas = list[int]
_decoder = msgspec.msgpack.Decoder(
    tuple[Propose, _Deltas, _Deltas, _Deltas, list[tuple[_Deltas, _Deltas]]]
)


class _RecordCodec(Generic[RecordT]):
    """It keeps the last records that have a checksum per rank, with their bytes."""

    def __init__(self, record_type: type[RecordT]) -> None:
        self._decoder: msgspec.msgpack.Decoder[RecordT] = msgspec.msgpack.Decoder(record_type)
        self._recent: list[tuple[bytes, RecordT]] = []
        """It is replaced, not changed, since several event loops may share it."""

    def _add_record(self, data: bytes, record: RecordT) -> None:
        kept = self._recent[1 - RECENT_RECORD_COUNT :]
        self._recent = [*kept, (data, record)]

    def encode_record(self, record: RecordT) -> bytes:
        for known_data, known in self._recent:
            if known is record:
                return known_data
        self._add_record(data := encode_payload(record), record)
        return data

    def decode_record(self, data: bytes) -> RecordT:
        """Raises ProtocolError."""
        for known_data, known in self._recent:
            if known_data == data:
                return known
        try:
            self._add_record(data, record := self._decoder.decode(data))
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise ProtocolError(f"packed checksums are invalid: {error}") from error
        return record


_values, _snapshots = _RecordCodec(StepValue), _RecordCodec(Snapshot)


def _encode_deltas(values: Iterable[int]) -> _Deltas:
    return [later - earlier for earlier, later in pairwise((0, *values))]


def pack_proposal(message: Propose) -> PackedProposal:
    """Group numbers and batch indexes are mostly consecutive, so their deltas compress well."""
    record, schedule = message.proposal, message.proposal.schedule
    remainder = replace(
        record, groups=(), holders=(), schedule=replace(schedule, rows=(), contributors=())
    )
    fields = (
        replace(message, proposal=remainder),
        *map(_encode_deltas, (record.groups, record.holders, schedule.contributors)),
        [(_encode_deltas(row), _encode_deltas(row.values())) for row in schedule.rows],
    )
    return PackedProposal(zlib.compress(encode_payload(fields)))


def unpack_proposal(packed: PackedProposal) -> Propose:
    """Raises ProtocolError."""
    try:
        payload = zlib.decompressobj().decompress(packed.data, MAX_FRAME_BYTES)
        message, groups, holders, contributors, row_deltas = _decoder.decode(payload)
        rows = tuple(
            dict(zip(accumulate(keys), accumulate(values), strict=True))
            for keys, values in row_deltas
        )
    except (zlib.error, msgspec.DecodeError, ValueError, RecursionError) as error:
        raise ProtocolError(f"packed proposal is invalid: {error}") from error
    schedule = replace(
        message.proposal.schedule, rows=rows, contributors=tuple(accumulate(contributors))
    )
    record = replace(
        message.proposal,
        groups=tuple(accumulate(groups)),
        holders=tuple(accumulate(holders)),
        schedule=schedule,
    )
    return replace(message, proposal=record)


def pack_for_leader(message: FromService) -> FromServiceWire:
    """Return the wire form of a message to leaders."""
    if type(message) is Propose:
        return pack_proposal(message)
    if type(message) is not Directive:
        return message
    directive, address_data, commit_records = message, b"", None
    if (commit := message.commit) and len(commit.value.checksums) >= MIN_PACKED_COMMIT_RANK_COUNT:
        value, checkpoint = commit.value, commit.checkpoint
        commit_records = (_values.encode_record(value), _snapshots.encode_record(checkpoint))
        commit = replace(commit, value=_EMPTY_VALUE, checkpoint=_EMPTY_SNAPSHOT)
        directive = replace(directive, commit=commit)
    directory = message.addresses or {}
    addresses = [address for group in directory.values() for address in group]
    if len(addresses) >= MIN_PACKED_ADDRESS_COUNT:
        columns = (
            {group: len(ranks) for group, ranks in directory.items()},
            [address.host for address in addresses],
            [address.port for address in addresses],
        )
        directive = replace(directive, addresses=None)
        address_data = zlib.compress(encode_payload(columns))
    return (
        message
        if directive is message
        else PackedDirective(directive, address_data, commit_records)
    )


def unpack_message(packed: PackedProposal | PackedDirective) -> Propose | Directive:
    """Raises ProtocolError."""
    if isinstance(packed, PackedProposal):
        return unpack_proposal(packed)
    directive = packed.directive
    if packed.commit_records and (commit := directive.commit):
        value = _values.decode_record(packed.commit_records[0])
        checkpoint = _snapshots.decode_record(packed.commit_records[1])
        directive = replace(directive, commit=replace(commit, value=value, checkpoint=checkpoint))
    if not packed.addresses:
        return directive
    try:
        payload = zlib.decompressobj().decompress(packed.addresses, MAX_FRAME_BYTES)
        rank_counts, hosts, ports = _columns_decoder.decode(payload)
        if not len(hosts) == len(ports) == sum(rank_counts.values()):
            raise ValueError("its columns differ in length")
        addresses = map(Address, hosts, ports)
        directory = {group: tuple(islice(addresses, count)) for group, count in rank_counts.items()}
    except (zlib.error, msgspec.DecodeError, ValueError) as error:
        raise ProtocolError(f"packed directive is invalid: {error}") from error
    return replace(directive, addresses=directory)


def pack_for_service(message: ToService) -> ToServiceWire:
    """Return the wire form of a leader's message."""
    if type(message) is Acknowledge:
        value = message.acknowledgement.value
        if len(value.checksums) < MIN_PACKED_RANK_COUNT:
            return message
        return PackedAcknowledge(
            _replace_value(message, _EMPTY_VALUE), _values.encode_record(value)
        )
    report = message.report if type(message) is Vote else message
    if type(report) is not Report:
        return message
    known = report.membership
    lists = (record.groups for record in (known.epoch, *known.proposals) if record)
    holders = (point.holders for point in known.restore_points.points)
    if max(map(len, (*lists, *holders)), default=0) < MIN_PACKED_GROUP_COUNT:
        return message
    records = encode_payload((known.epoch, known.proposals, known.revision, known.restore_points))
    report = _replace_records(report, (None, (), None, RestorePoints()))
    return PackedReport(
        replace(message, report=report) if type(message) is Vote else report, records
    )


def _replace_value(message: Acknowledge, value: StepValue) -> Acknowledge:
    return replace(message, acknowledgement=replace(message.acknowledgement, value=value))


def unpack_acknowledgement(packed: PackedAcknowledge) -> Acknowledge:
    """Raises ProtocolError."""
    return _replace_value(packed.message, _values.decode_record(packed.value))


def _replace_records(report: Report, records: _Records) -> Report:
    epoch, proposals, revision, points = records
    membership = replace(
        report.membership,
        epoch=epoch,
        proposals=proposals,
        revision=revision,
        restore_points=points,
    )
    return replace(report, membership=membership)


@lru_cache(8)
def _decode_records(data: bytes) -> _Records:
    try:
        return _records_decoder.decode(data)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ProtocolError(f"packed report is invalid: {error}") from error


def unpack_report(packed: PackedReport) -> Report | Vote:
    """Raises ProtocolError."""
    message, records = packed.message, _decode_records(packed.records)
    if isinstance(message, Report):
        return _replace_records(message, records)
    return replace(message, report=message.report and _replace_records(message.report, records))
