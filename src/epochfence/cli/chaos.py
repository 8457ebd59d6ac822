"""`epochfence chaos`: runs a fault scenario against a local cluster."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from epochfence.cli import options
from epochfence.cli.errors import ExitCode
from epochfence.monitoring.text import escape_json, escape_lines


def exit_on_sigterm() -> None:
    """Make SIGTERM run the cleanup code, as Ctrl-C does."""
    import signal

    signal.signal(signal.SIGTERM, lambda signal_number, _: sys.exit(128 + signal_number))


def run_chaos(
    scenario_path: Annotated[Path, typer.Argument(metavar="SCENARIO", help="A TOML file.")],
    output_directory: Annotated[
        Path | None,
        typer.Option(
            "--output-dir",
            help="Keep the history and logs in this new directory. Default: only after a failure.",
        ),
    ] = None,
    seed: Annotated[int | None, typer.Option(help="Overrides the scenario's seed.")] = None,
    gradient_compression: Annotated[
        str | None, typer.Option(help="Overrides that of the workload: int8, int4 or int2.")
    ] = None,
    dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Validate the scenario and print it as JSON.")
    ] = False,
    as_json: options.JsonOption = False,
) -> None:
    """Inject a scenario's faults into a local cluster, then check its history.

    Exits with 0 if the scenario passes, 1 if it fails and 2 if the file is invalid.
    """
    import msgspec
    from msgspec.structs import replace

    from epochfence.testing.chaos.results import format_result
    from epochfence.testing.chaos.runner import Observer, run_scenario
    from epochfence.testing.chaos.scenario import load_scenario

    scenario = load_scenario(scenario_path)
    if seed is not None:
        scenario = replace(scenario, seed=seed)
    if gradient_compression is not None:
        workload = replace(scenario.workload, gradient_compression=gradient_compression)
        scenario = replace(scenario, workload=workload)
    if dry_run:
        typer.echo(msgspec.json.encode(scenario))
        return
    exit_on_sigterm()
    observer = Observer(lambda line: typer.echo(escape_lines(line), err=as_json))
    result = run_scenario(scenario, output_directory, observer)
    typer.echo(
        escape_json(msgspec.json.encode(result))
        if as_json
        else "\n" + escape_lines(format_result(result))
    )
    raise typer.Exit(ExitCode.SUCCESS if result.is_passed else ExitCode.FAILURE)
