"""The command line. Each command imports its heavy dependencies when it runs."""

from typing import Annotated

import typer

from epochfence.cli.errors import exit_on_error
from epochfence.cli.serve import run_service

app = typer.Typer(
    add_completion=False,
    no_args_is_help=True,
    pretty_exceptions_enable=False,
    rich_markup_mode=None,
    context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 100},
)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print(f"epochfence {version('epochfence')}")
        raise typer.Exit


@app.callback()
def parse_global_options(
    version: Annotated[
        bool,
        typer.Option(
            "--version", callback=_print_version, is_eager=True, help="Print the version and exit."
        ),
    ] = False,
) -> None:
    """Membership and recovery for large synchronous training jobs."""


app.command("serve")(run_service)


def main() -> None:
    with exit_on_error():
        app(prog_name="epochfence")
