"""`epochfence status`."""

import sys
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import TYPE_CHECKING, Annotated

import typer

from epochfence.cli.options import JsonOption, QuorumOption, TokenFileOption
from epochfence.monitoring.text import escape_control_characters, escape_json

if TYPE_CHECKING:
    from epochfence.protocol.status import Status

WATCH_INTERVAL_SECONDS = 1.0


def _poll_status(fetch: "Callable[[], Status]") -> "Iterator[Status | OSError]":
    """Yield a status or a connection error per interval. A refused token ends the iteration."""
    while True:
        try:
            yield fetch()
        except OSError as error:
            yield error
        time.sleep(WATCH_INTERVAL_SECONDS)


def _print_json(status: "Status") -> None:
    import msgspec

    print(escape_json(msgspec.json.encode(status)), flush=True)


def _watch_json(results: "Iterator[Status | OSError]") -> None:
    for result in results:
        if isinstance(result, OSError):
            print(escape_control_characters(f"{result}; retrying"), file=sys.stderr, flush=True)
        else:
            _print_json(result)


def show_status(
    quorum: QuorumOption,
    json: JsonOption = False,
    watch: Annotated[
        bool, typer.Option("--watch", help="Refresh every second, also across service restarts.")
    ] = False,
    token_file: TokenFileOption = None,
) -> None:
    """Show the job's progress, groups, transfers, epochs and stall reason."""
    from epochfence.protocol.records import parse_addresses
    from epochfence.transport.client import fetch_status
    from epochfence.transport.handshake import load_token

    addresses, token = parse_addresses(quorum), load_token(token_file=token_file)
    if watch:
        from epochfence.monitoring.terminal import display_statuses

        display = _watch_json if json else display_statuses
        with suppress(KeyboardInterrupt):
            display(_poll_status(lambda: fetch_status(addresses, token, is_watching=True)))
    elif json:
        _print_json(fetch_status(addresses, token))
    else:
        from epochfence.monitoring.terminal import print_status

        print_status(fetch_status(addresses, token))
