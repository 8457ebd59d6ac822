"""Options that several commands share."""

import math
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

from epochfence.errors import ConfigurationError


class LogFormat(StrEnum):
    TEXT = "text"
    JSON = "json"


def require_positive(option: str, value: float) -> None:
    if not 0 < value < math.inf:
        raise ConfigurationError(f"{option}={value} is not a positive number")


_QUORUM = typer.Option(
    "--quorum",
    envvar="EPOCHFENCE_QUORUM",
    metavar="HOST:PORT",
    help="Addresses of the quorum service, comma-separated.",
)
QuorumOption = Annotated[str, _QUORUM]
"""Pass the value to `protocol.records.parse_addresses`."""
OptionalQuorumOption = Annotated[str | None, _QUORUM]
TokenFileOption = Annotated[
    Path | None,
    typer.Option(
        "--token-file",
        help="File with the job's token. Default: EPOCHFENCE_TOKEN or EPOCHFENCE_TOKEN_FILE.",
    ),
]
"""Pass the value to `protocol.handshake.load_token(token_file=...)`."""
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]
LogFormatOption = Annotated[LogFormat, typer.Option(help="Format of the log lines on stderr.")]
HistoryDirectoryOption = Annotated[
    Path | None,
    typer.Option("--history-dir", help="Record a history for `epochfence check` here."),
]
HttpOption = Annotated[
    str | None,
    typer.Option(metavar="HOST:PORT", help="Serve the dashboard, metrics and health endpoint."),
]
HttpCertificateOption = Annotated[
    Path | None, typer.Option("--http-cert", help="Serve HTTPS with this PEM certificate chain.")
]
HttpCleartextOption = Annotated[
    bool,
    typer.Option("--http-cleartext", help="Allow plain HTTP on an address other than loopback."),
]
HttpKeyOption = Annotated[
    Path | None,
    typer.Option("--http-key", help="The certificate's private key. Default: in --http-cert."),
]
