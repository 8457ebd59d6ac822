"""`epochfence check`: checks a history directory against the promises."""

from pathlib import Path
from typing import Annotated

import typer

from epochfence.cli.errors import ExitCode
from epochfence.monitoring.text import escape_json, escape_lines


def run_check(
    history: Annotated[Path, typer.Argument(help="The directory with the history files.")],
    as_json: Annotated[bool, typer.Option("--json", help="Print the report as JSON.")] = False,
    is_interrupted: Annotated[
        bool,
        typer.Option(
            "--interrupted",
            help="Declare that the files are complete, and end where processes were killed or "
            "lost power.",
        ),
    ] = False,
) -> None:
    """Check a recorded history against promises P1 to P8.

    Exits with 0 if all promises hold, 1 on a violation or if missing evidence makes the check
    inconclusive, and 2 if the history is unreadable.
    """
    import msgspec

    from epochfence.state.memory import get_thread_limit
    from epochfence.testing.checker import check_history, format_report

    report = check_history(
        history, max_process_count=get_thread_limit(), is_interrupted=is_interrupted
    )
    typer.echo(
        escape_json(msgspec.json.encode(report)) if as_json else escape_lines(format_report(report))
    )
    raise typer.Exit(ExitCode.SUCCESS if report.verdict == "passed" else ExitCode.FAILURE)
