"""`epochfence demo`: a local cluster that trains, loses machines, heals and checks its history."""

import typer

from epochfence.cli.chaos import exit_on_sigterm
from epochfence.cli.errors import ExitCode


def run_demo() -> None:
    """Train on a local cluster, kill a member and a heal source, and check the history."""
    from epochfence.testing.chaos.results import format_result
    from epochfence.testing.demo import run_demo_scenario

    exit_on_sigterm()
    result = run_demo_scenario()
    print("\n" + format_result(result))
    raise typer.Exit(ExitCode.SUCCESS if result.is_passed else ExitCode.FAILURE)
