"""Hypothesis strategies for well-typed messages with arbitrary values."""

from datetime import UTC
from functools import cache
from typing import Any

from hypothesis import strategies as st
from msgspec import inspect

INTEGERS = st.integers(-2, 8) | st.integers(-(2**63), 2**63 - 1)
MAX_ITEM_COUNT = 3


def _convert_type(info: inspect.Type) -> st.SearchStrategy[Any]:
    match info:
        case inspect.StructType():
            return st.builds(info.cls, **{f.name: _convert_type(f.type) for f in info.fields})
        case inspect.UnionType():
            return st.one_of(*map(_convert_type, info.types))
        case inspect.VarTupleType():
            return st.lists(_convert_type(info.item_type), max_size=MAX_ITEM_COUNT).map(tuple)
        case inspect.FrozenSetType():
            return st.frozensets(_convert_type(info.item_type), max_size=MAX_ITEM_COUNT)
        case inspect.TupleType():
            return st.tuples(*map(_convert_type, info.item_types))
        case inspect.DictType():
            keys, values = _convert_type(info.key_type), _convert_type(info.value_type)
            return st.dictionaries(keys, values, max_size=MAX_ITEM_COUNT)
        case inspect.EnumType():
            return st.sampled_from(info.cls)
        case inspect.LiteralType():
            return st.sampled_from(info.values)
    return {
        inspect.NoneType: st.none(),
        inspect.BoolType: st.booleans(),
        inspect.BytesType: st.binary(),
        inspect.DateTimeType: st.datetimes(timezones=st.just(UTC)),
        inspect.IntType: INTEGERS,
        inspect.FloatType: st.floats(allow_nan=False),
        inspect.StrType: st.text(max_size=8),
    }[type(info)]


@cache
def create_strategy(message_type: Any) -> st.SearchStrategy[Any]:
    return _convert_type(inspect.type_info(message_type))
