"""A member's settings, from keywords or the environment."""

import math
import os
from collections.abc import Callable
from pathlib import Path
from typing import TypedDict, TypeVar, Unpack, cast

from epochfence.errors import ConfigurationError
from epochfence.protocol.failure_domains import parse_failure_domain
from epochfence.protocol.inputs import INPUT_NAME_PATTERN
from epochfence.protocol.member_settings import (
    DEFAULT_AGGREGATOR_FAN_OUT,
    MemberSettings,
    get_default_directory,
    get_rank_directory,
)
from epochfence.protocol.records import MAX_GROUP_COUNT, parse_addresses
from epochfence.protocol.schedule import BatchPosition, parse_batch_position
from epochfence.protocol.verification import DEPLOYMENT_SETTINGS, PLAN_VARIABLE
from epochfence.state.quantization import QUANTIZED_ENCODINGS
from epochfence.system.paths import parse_local_path
from epochfence.transport.credentials import find_run_id
from epochfence.transport.handshake import load_token
from epochfence.transport.interfaces import parse_interfaces

ValueT = TypeVar("ValueT")
MAX_GROUP_SIZE = 8192


class SettingKeywords(TypedDict, total=False):
    """Each keyword overrides the environment variable EPOCHFENCE_<KEYWORD>."""

    quorum: str | None
    group: int | None
    rank: int | None
    group_size: int | None
    data_dir: str | Path | None
    token: str | None
    token_file: str | Path | None
    advertise_host: str | None
    failure_domain: str | None
    interfaces: str | None
    port_range: str | None
    heal_rate_limit: float | None
    stall_timeout: float | None
    history_dir: str | Path | None
    batch_position: BatchPosition | str | None
    initial_state_group: int | None
    override_inputs: str | None
    run_id: str | None
    connect_timeout: float | None
    gradient_compression: str | None
    warmup_check: bool | None
    aggregator_fan_out: int | None
    start_id: str | None


def parse_port_range(text: str) -> range:
    first, _, last = text.partition("-")
    ports = range(int(first), int(last or first) + 1)
    if not (ports and ports.start >= 1 and ports.stop <= 65536):
        raise ValueError("expected FIRST-LAST with 1 <= FIRST <= LAST <= 65535")
    return ports


def _parse_index(text: str) -> int:
    if not 0 <= int(text) < MAX_GROUP_COUNT:
        raise ValueError(f"expected a non-negative integer below {MAX_GROUP_COUNT}")
    return int(text)


def _parse_fan_out(text: str) -> int:
    if int(text) < 1:
        raise ValueError("expected a positive integer")
    return int(text)


def _parse_names(text: str) -> tuple[str, ...]:
    names = tuple(name.strip() for name in text.split(",")) if text else ()
    if not all(map(INPUT_NAME_PATTERN.fullmatch, names)):
        raise ValueError("expected one string of input names, separated by commas")
    return names


def _parse_positive(text: str) -> float:
    if not 0 < float(text) < math.inf:
        raise ValueError("expected a positive number")
    return float(text)


def _parse_boolean(text: str) -> bool:
    if text.lower() not in ("true", "1", "false", "0"):
        raise ValueError("expected true or false")
    return text.lower() in ("true", "1")


def _parse_compression(text: str) -> str:
    if text not in QUANTIZED_ENCODINGS:
        raise ValueError(f"expected one of {', '.join(QUANTIZED_ENCODINGS)}")
    return text


def load_settings(**keywords: Unpack[SettingKeywords]) -> MemberSettings:
    if unknown := keywords.keys() - SettingKeywords.__optional_keys__:
        raise ConfigurationError(
            f"unknown setting {min(unknown)!r}; the settings are "
            + ", ".join(sorted(SettingKeywords.__optional_keys__))
        )
    if os.environ.get(PLAN_VARIABLE):
        keywords.update(cast(SettingKeywords, dict.fromkeys(DEPLOYMENT_SETTINGS)))

    def read_setting(name: str, parse: Callable[[str], ValueT]) -> ValueT | None:
        value, source = keywords.get(name), name
        if value is None:
            source = f"EPOCHFENCE_{name.upper()}"
            value = os.environ.get(source) or None
        try:
            return None if value is None else parse(str(value))
        except ValueError as error:
            raise ConfigurationError(f"{source}={value!r} is invalid: {error}") from error

    quorum, group = read_setting("quorum", parse_addresses), read_setting("group", _parse_index)
    if quorum is None or group is None:
        name = "quorum" if quorum is None else "group"
        raise ConfigurationError(
            f"set EPOCHFENCE_{name.upper()} or pass {name}=, or start the program with "
            "`epochfence run`"
        )
    rank, group_size = read_setting("rank", _parse_index), read_setting("group_size", _parse_index)
    rank, group_size = rank or 0, 1 if group_size is None else group_size
    if not rank < group_size <= MAX_GROUP_SIZE:
        raise ConfigurationError(
            f"rank={rank} and group_size={group_size} violate rank < group_size <= {MAX_GROUP_SIZE}"
        )
    default_root = get_default_directory(quorum)
    root = read_setting("data_dir", lambda text: parse_local_path(text, "data_dir")) or default_root
    interface_address = None
    if interfaces := read_setting("interfaces", parse_interfaces):
        local_index = read_setting("local_index", int)
        index = group * group_size + rank if local_index is None else local_index
        interface_address = interfaces[index % len(interfaces)]
    return MemberSettings(
        quorum,
        group,
        rank,
        group_size,
        get_rank_directory(root.absolute(), group, rank),
        load_token(keywords.get("token"), keywords.get("token_file")),
        str(interface_address.ip) if interface_address else read_setting("advertise_host", str),
        read_setting("port_range", parse_port_range) or range(1),
        read_setting("heal_rate_limit", _parse_positive),
        read_setting("stall_timeout", _parse_positive),
        read_setting("history_dir", lambda text: parse_local_path(text, "history_dir")),
        read_setting("launcher_id", str),
        read_setting("batch_position", parse_batch_position),
        read_setting("initial_state_group", _parse_index),
        read_setting("override_inputs", _parse_names) or (),
        read_setting("saved_copy", Path),
        find_run_id(keywords.get("run_id"), os.environ),
        root is default_root,
        connect_timeout=read_setting("connect_timeout", _parse_positive) or math.inf,
        record_digests_path=read_setting("record_digests", Path),
        has_exclusive_service=read_setting("exclusive_quorum", parse_addresses) == quorum,
        highest_group=read_setting("highest_group", _parse_index),
        run_file_path=read_setting("run_file", Path),
        program_file_path=read_setting("program_file", Path),
        failure_domain=read_setting("failure_domain", parse_failure_domain) or "",
        interface_address=interface_address,
        aggregator_fan_out=read_setting("aggregator_fan_out", _parse_fan_out)
        or DEFAULT_AGGREGATOR_FAN_OUT,
        # A launcher does not know which of the interfaces rank 0 uses.
        leader_port=None if interface_address else read_setting("leader_port", _parse_index),
        leader_host=read_setting("leader_host", str),
        start_id=read_setting("start_id", str) or "",
        warmup_check=read_setting("warmup_check", _parse_boolean) is not False,
        gradient_compression=read_setting("gradient_compression", _parse_compression),
    )
