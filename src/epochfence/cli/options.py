"""Options that several commands share."""

import math
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

from epochfence.errors import ConfigurationError
from epochfence.quorum.settings import AppliedSteps


class LogFormat(StrEnum):
    TEXT = "text"
    JSON = "json"


def require_positive(option: str, value: float) -> None:
    if not 0 < value < math.inf:
        raise ConfigurationError(f"{option}={value} is not a positive number")


def _create_seconds_option(description: str) -> object:
    return typer.Option(metavar="SECONDS", help=description)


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

MinReplicasOption = Annotated[
    int | None,
    typer.Option(help="The fewest groups that may save a step. Default: a majority of --groups."),
]
ContributorsOption = Annotated[
    int | None,
    typer.Option(help="The most groups that contribute to a step; the others are spares."),
]
HeartbeatTimeoutOption = Annotated[
    float, _create_seconds_option("Silence after which a group that blocks a step is removed.")
]
ProgressTimeoutOption = Annotated[
    float, _create_seconds_option("How long most groups wait for a group that still heartbeats.")
]
LinkTimeoutOption = Annotated[
    float, _create_seconds_option("How long two groups may report each other as unreachable.")
]
ReconfigurationHoldOption = Annotated[
    float, _create_seconds_option("How long a voluntary epoch change waits for open transfers.")
]
BatchLookaheadOption = Annotated[
    int, typer.Option(help="Steps for which a group keeps its batches across an epoch change.")
]
CheckpointIntervalOption = Annotated[int, typer.Option(help="The most steps between checkpoints.")]
AppliedStepsOption = Annotated[
    AppliedSteps,
    typer.Option(
        help="For a step that survivors have applied when a group fails: abort it, or carry it "
        "into the next epoch with that group's unverified gradient."
    ),
]
