"""`epochfence verify`: test whether a program resumes exactly."""

import signal
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path
from typing import Annotated

import typer

from epochfence.cli import options
from epochfence.errors import ConfigurationError


def verify_program(
    command: Annotated[list[str], typer.Argument(metavar="-- COMMAND", help="A member's command.")],
    step_count: Annotated[
        int, typer.Option("--steps", min=2, help="The most steps that are compared.")
    ] = 20,
    kill_steps: Annotated[
        list[int] | None,
        typer.Option(
            "--kill-after",
            min=1,
            metavar="STEP",
            help="Kill and resume after this step. May be repeated. Default: 7, or half the steps.",
        ),
    ] = None,
    group_count: Annotated[int, typer.Option("--groups", min=1, help="Replica groups.")] = 1,
    group_size: Annotated[
        int, typer.Option(min=1, envvar="EPOCHFENCE_GROUP_SIZE", help="Ranks in each group.")
    ] = 1,
    timeout: Annotated[
        float, typer.Option(metavar="SECONDS", help="The longest wait for a start or a step.")
    ] = 600,
    output_directory: Annotated[
        Path | None,
        typer.Option("--output-dir", help="Keep the jobs' logs and data in this new directory."),
    ] = None,
    linked_paths: Annotated[
        list[Path] | None,
        typer.Option(
            "--link",
            exists=True,
            help="Do not copy this path, which the program only reads. May be repeated.",
        ),
    ] = None,
    is_in_place: Annotated[
        bool, typer.Option("--in-place", help="Run in the current directory, and not in a copy.")
    ] = False,
) -> None:
    """Compare a short uninterrupted job of a program with one that is killed and resumed."""
    from epochfence.launcher.verification.procedure import verify_resumption
    from epochfence.launcher.verification.trial import TrialSettings
    from epochfence.launcher.verification.working_directory import WorkingDirectory

    options.require_positive("--timeout", timeout)
    if kill_steps and max(kill_steps) >= step_count:
        raise ConfigurationError(
            f"--kill-after={max(kill_steps)} must be less than --steps={step_count}"
        )
    if output_directory and output_directory.exists() and any(output_directory.iterdir()):
        raise ConfigurationError(f"--output-dir={output_directory} is not empty")
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        # The exception kills the running job, and deletes the temporary directory.
        signal.signal(signal_number, lambda number, _: sys.exit(128 + number))
    with ExitStack() as resources:
        directory = output_directory or Path(
            resources.enter_context(tempfile.TemporaryDirectory(prefix="epochfence-verify-"))
        )
        source = None if is_in_place else WorkingDirectory(Path(), linked_paths or (), directory)
        settings = TrialSettings(
            tuple(command), group_count, group_size, directory.absolute(), timeout, source
        )
        verdict = verify_resumption(
            settings, step_count, kill_steps or (), lambda text: print(text, file=sys.stderr)
        )
    print(verdict.text)
    raise SystemExit(int(verdict.exit_code))
