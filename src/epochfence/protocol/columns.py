"""Messages of one type as columns, so that their receiver creates no object per sender."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import cache
from itertools import repeat
from typing import Any, Generic, TypeVar

import msgspec
from msgspec import Raw
from msgspec.structs import astuple

from epochfence.errors import ProtocolError

MessageT = TypeVar("MessageT")
_encode_values = msgspec.msgpack.Encoder().encode


@dataclass(frozen=True, slots=True)
class MessageColumns(Generic[MessageT]):
    first: MessageT
    """The other messages equal it in all fields that are not in `varying`."""
    count: int
    varying: dict[str, list[Any]]

    def iter_values(self, name: str) -> Iterable[Any]:
        """Return field `name` of each message."""
        return self.varying.get(name) or repeat(getattr(self.first, name), self.count)

    def list_messages(self) -> list[MessageT]:
        if not self.varying:
            return [self.first] * self.count
        message_type: Any = type(self.first)
        return list(map(message_type, *map(self.iter_values, message_type.__struct_fields__)))


def encode_columns(messages: Sequence[msgspec.Struct]) -> dict[str, Raw]:
    """Return the fields in which `messages` differ. Unlike `==`, bytes tell 0.0 from -0.0."""
    columns = {}
    values_by_field = zip(*map(astuple, messages), strict=True)
    for name, values in zip(messages[0].__struct_fields__, values_by_field, strict=True):
        if (data := _encode_values(values)) != _encode_values(values[:1] * len(values)):
            columns[name] = Raw(data)
    return columns


@cache
def _create_decoders(message_type: type[msgspec.Struct]) -> dict[str, msgspec.msgpack.Decoder[Any]]:
    list_type: Any = list
    fields = msgspec.structs.fields(message_type)
    return {field.name: msgspec.msgpack.Decoder(list_type[field.type]) for field in fields}


def decode_columns(
    first: MessageT, count: int, columns: dict[str, Raw]
) -> MessageColumns[MessageT]:
    """Raises ProtocolError."""
    varying: dict[str, list[Any]] = {}
    message_type: Any = type(first)
    try:
        for name, data in columns.items():
            varying[name] = values = _create_decoders(message_type)[name].decode(data)
            if len(values) != count:
                raise ValueError(f"column {name} has {len(values)} values, expected {count}")
    except (KeyError, TypeError, ValueError, RecursionError, msgspec.DecodeError) as error:
        raise ProtocolError(f"columns of {type(first).__name__} are invalid: {error!r}") from error
    return MessageColumns(first, count, varying)
