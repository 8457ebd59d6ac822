"""The command line. Each command imports its heavy dependencies when it runs."""

import importlib
import signal
import sys
from collections.abc import Callable, Iterable
from functools import wraps
from pathlib import Path
from typing import Annotated

import typer
from typer.models import OptionInfo
from typer.utils import get_params_from_function

from epochfence.cli.errors import exit_on_error
from epochfence.cli.plain_options import parse_plain_options
from epochfence.monitoring.streams import reserve_standard_descriptors
from epochfence.system.orphans import start_orphan_reaper
from epochfence.system.paths import parse_local_path

COMMAND_FUNCTIONS = {
    "run": "run_members",
    "verify": "verify_program",
    "serve": "run_service",
    "status": "show_status",
    "incidents": "show_incidents",
    "credential": "print_credential",
    "drain": "drain_group",
    "cordon": "cordon_machine",
    "uncordon": "uncordon_machine",
    "batches": "manage_batches",
    "resize": "resize_job",
    "rollback": "roll_back_job",
    "recover": "recover_job",
    "export": "export_step",
    "convert": "convert_export",
    "demo": "run_demo",
    "chaos": "run_chaos",
    "check": "run_check",
    "simulate": "run_simulation",
}
"""Each function is in the module that has the name of its command."""


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print(f"epochfence {version('epochfence')}")
        raise typer.Exit


def parse_global_options(
    version: Annotated[
        bool,
        typer.Option(
            "--version", callback=_print_version, is_eager=True, help="Print the version and exit."
        ),
    ] = False,
) -> None:
    """Membership and recovery for large synchronous training jobs."""


def _get_display_name(name: str, declaration: object) -> str:
    """Return the flag of an option, or the upper-case name of a positional argument."""
    if not isinstance(declaration, OptionInfo):
        return name.upper()
    return next(iter(declaration.param_decls or ()), f"--{name.replace('_', '-')}")


def _add_path_validation(function: Callable[..., None]) -> Callable[..., None]:
    """Wrap `function` to raise ConfigurationError if a `Path` argument is a URL."""
    parameters = get_params_from_function(function)

    @wraps(function)
    def run_command(**arguments: object) -> None:
        for name, argument in arguments.items():
            for value in argument if isinstance(argument, list | tuple) else [argument]:
                if isinstance(value, Path):
                    parse_local_path(value, _get_display_name(name, parameters[name].default))
        function(**arguments)

    return run_command


def _load_command(name: str) -> Callable[..., None]:
    module = importlib.import_module(f"{__name__}.{name}")
    return _add_path_validation(getattr(module, COMMAND_FUNCTIONS[name]))


def _serve_with_plain_options(words: list[str]) -> None:
    """Run the service and exit, unless `words` need Typer. A job stalls until its service runs."""
    command = _load_command("serve")
    if (arguments := parse_plain_options(command, words)) is not None:
        try:
            command(**arguments)
        except KeyboardInterrupt:
            raise SystemExit(128 + signal.SIGINT) from None
        raise SystemExit(0)


def create_app(command_names: Iterable[str] = COMMAND_FUNCTIONS) -> typer.Typer:
    app = typer.Typer(
        add_completion=False,
        no_args_is_help=True,
        pretty_exceptions_enable=False,
        rich_markup_mode=None,
        context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 100},
    )
    app.callback()(parse_global_options)
    for name in command_names:
        function = _load_command(name)
        takes_command = name in ("run", "verify")
        app.command(name, context_settings={"allow_interspersed_args": not takes_command})(function)
    return app


def main() -> None:
    reserve_standard_descriptors()
    start_orphan_reaper()
    # Importing the other commands and building their parsers would delay a restarted service.
    requested = [name for name in sys.argv[1:2] if name in COMMAND_FUNCTIONS]
    with exit_on_error():
        if requested == ["serve"]:
            _serve_with_plain_options(sys.argv[2:])
        create_app(requested or COMMAND_FUNCTIONS)(prog_name="epochfence")
