"""Runs `epochfence.testing.lightweight` with real leaders whose other ranks are stood in for.

Each leader runs a group of one rank. Its messages to the service have the checksums, layouts and
addresses of STAND_IN_GROUP_SIZE ranks. The leaders of one process decode equal messages only once,
as the machines of a real job would do in parallel.
"""

import functools
import os
import random

import msgspec
import xxhash
from msgspec.structs import replace

from epochfence.group import leader
from epochfence.protocol import service_messages as messages
from epochfence.protocol.records import Address, EpochRecord
from epochfence.testing.lightweight import run_command
from epochfence.transport.connection import Connection
from epochfence.transport.packing import (
    PACKED_TYPES,
    FromServiceWire,
    pack_for_service,
    unpack_message,
)

GROUP_SIZE = int(os.environ["STAND_IN_GROUP_SIZE"])
RANKS_PER_MACHINE = 8
RANK_FIELD_SUFFIXES = ("checksums", "layouts")
decode_message = msgspec.msgpack.Decoder(FromServiceWire).decode
expanded_epochs = {}


def convert_record(record, convert_digests):
    """Apply `convert_digests` to each field that has one digest per rank."""
    if type(record) is tuple and record and isinstance(record[0], msgspec.Struct):
        return tuple(convert_record(item, convert_digests) for item in record)
    if not isinstance(record, msgspec.Struct) or type(record) is Address:
        return record
    if type(record) is EpochRecord and convert_digests is expand_digests:
        return expanded_epochs[record.order]
    fields = {name: getattr(record, name) for name in record.__struct_fields__}
    for name, value in fields.items():
        is_per_rank = name.endswith(RANK_FIELD_SUFFIXES) and type(value) is tuple
        fields[name] = (
            convert_digests(value) if is_per_rank else convert_record(value, convert_digests)
        )
    if type(record) is EpochRecord:
        expanded_epochs[record.order] = record
    return type(record)(**fields)


@functools.lru_cache(64)
def expand_digests(digests):
    if not any(digests):
        return digests * GROUP_SIZE
    data = digests[0].encode()
    return (*digests, *(xxhash.xxh3_128_hexdigest(data, rank) for rank in range(1, GROUP_SIZE)))


@functools.lru_cache(16)
def expand_value(value):
    return convert_record(value, expand_digests)


class SharedDecoder:
    @staticmethod
    @functools.lru_cache(32)
    def decode(payload):
        message = decode_message(payload)
        if type(message) in PACKED_TYPES:
            message = unpack_message(message)
        return convert_record(message, lambda digests: digests[:1])


@functools.cache
def create_addresses(own, group):
    hosts = [f"127.{20 + index}.{group // 256}.{group % 256}" for index in range(GROUP_SIZE)]
    ports = random.Random(group).sample(range(32768, 61000), GROUP_SIZE)
    return (own, *(Address(hosts[r // RANKS_PER_MACHINE], ports[r]) for r in range(1, GROUP_SIZE)))


class StandInConnection(Connection):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._parser._decoder = SharedDecoder

    def _expand_report(self, report):
        addresses = create_addresses(report.addresses[0], self._group)
        return replace(convert_record(report, expand_digests), addresses=addresses)

    def send_message(self, message):
        if type(message) is messages.Acknowledge:
            own = message.acknowledgement
            message = replace(message, acknowledgement=replace(own, value=expand_value(own.value)))
        elif type(message) is messages.Hello:
            self._group, message = message.group, replace(message, group_size=GROUP_SIZE)
        elif type(message) is messages.Report:
            message = self._expand_report(message)
        elif type(message) is messages.Vote:
            message = replace(
                message, report=message.report and self._expand_report(message.report)
            )
        elif type(message) is not messages.Heartbeat:
            message = convert_record(message, expand_digests)
        super().send_message(pack_for_service(message))


if __name__ == "__main__":
    leader.Connection, leader.pack_for_service = StandInConnection, lambda message: message
    run_command()
