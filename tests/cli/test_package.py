"""The layering of the packages, the wheel, and the reference of the commands."""

import sys
import zipfile
from importlib.metadata import version

import typer
from launcher.commands import REPOSITORY

from epochfence.cli import create_app

PACKAGE = REPOSITORY / "src/epochfence"


def test_wheel_has_every_file_and_runs_outside_the_checkout(workspace):
    build = (sys.executable, "-m", "build", "--no-isolation", "--outdir=.", REPOSITORY)
    assert workspace.start_program(*build).wait_for_exit() == 0
    (wheel,) = workspace.directory.glob("*.whl")
    site = workspace.directory / "site"
    with zipfile.ZipFile(wheel) as archive:
        archive.extractall(site)
    files = [p for p in PACKAGE.rglob("*") if p.is_file() and "__pycache__" not in p.parts]
    assert [p for p in files if not (site / p.relative_to(PACKAGE.parent)).exists()] == []

    script = "import epochfence; print(epochfence.__file__)"
    member = ("--", sys.executable, "-c", script)
    launcher = workspace.run_command("run", "--http=127.0.0.1:0", *member, PYTHONPATH=site)
    assert launcher.stdout.startswith(str(site))


def test_version(workspace):
    assert workspace.run_command("--version").stdout == f"epochfence {version('epochfence')}\n"


def test_reference_names_every_command_and_option():
    reference = (REPOSITORY / "docs/commands.md").read_text()
    commands = typer.main.get_command(create_app()).commands
    names = [f"## {name}" for name in commands]
    names += [
        f"`{option}"
        for command in commands.values()
        for parameter in command.params
        for option in parameter.opts
        if option.startswith("--")
    ]
    assert [name for name in names if name not in reference] == []
