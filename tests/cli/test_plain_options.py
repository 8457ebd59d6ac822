"""The options of `serve` have the same values with and without Typer's parser."""

import functools

import pytest
import typer
from typer.testing import CliRunner
from typer.utils import get_params_from_function

from epochfence.cli.plain_options import parse_plain_options
from epochfence.cli.serve import run_service

REQUIRED = "--data-dir=directory"
OPTIONS = [
    option
    for name, parameter in get_params_from_function(run_service).items()
    for option in parameter.default.param_decls or [f"--{name.replace('_', '-')}"]
]
VALUES = [
    "0",
    "007",
    "-1",
    "1_0",
    "1.50",
    "1e3",
    "nan",
    "²",
    "٣",
    "json",
    "JSON",
    "true",
    "a=b",
    "./a//b/",
    "~",
    "s3://a",
    "--groups",
    "--",
]


@functools.cache
def create_recording_app():
    calls = []
    app = typer.Typer()
    app.command()(functools.wraps(run_service)(lambda **arguments: calls.append(arguments)))
    return app, calls


def compare_parsers(*words):
    """Return whether `words` are plain, after checking that Typer then has the same result."""
    if (arguments := parse_plain_options(run_service, words)) is None:
        return False
    app, calls = create_recording_app()
    assert CliRunner().invoke(app, words).exit_code == 0, words
    assert {k: repr(v) for k, v in arguments.items()} == {k: repr(v) for k, v in calls[-1].items()}
    return True


@pytest.mark.parametrize("option", OPTIONS)
def test_plain_value_equals_that_of_typer(option):
    forms = [[option], [option, "0", option, "1"], [option, "json"], [option, ""], [option, " 1"]]
    forms += [[f"{option}={value}"] for value in VALUES] + [[option, "--standby"]]
    assert sum(compare_parsers(REQUIRED, *words) for words in forms) > 0


def test_option_overrides_its_environment_variable(monkeypatch):
    monkeypatch.setenv("EPOCHFENCE_QUORUM", "a:1")
    assert compare_parsers(REQUIRED) and compare_parsers(REQUIRED, "--quorum=b:2")


@pytest.mark.parametrize(
    "words", [[], [REQUIRED, "--help"], [REQUIRED, "--group=1"], [REQUIRED, "word"]]
)
def test_help_and_errors_are_left_to_typer(words):
    assert parse_plain_options(run_service, words) is None


def test_options_have_no_validation_that_only_typer_performs():
    for parameter in get_params_from_function(run_service).values():
        declaration = parameter.default
        for name in ("callback", "parser", "min", "max", "exists", "resolve_path", "count"):
            value = getattr(declaration, name)
            assert value is None or value is False, (parameter.name, name)
