"""Converts well-formed options without Typer's parser, whose import of pydantic takes 0.1 s.

It reads the same declarations, and leaves the help, all errors and every unusual value to Typer.
"""

import os
import re
from collections.abc import Callable, Sequence
from enum import Enum
from pathlib import Path
from typing import Any, get_args

from typer.models import ParamMeta
from typer.utils import get_params_from_function

_NUMBER_PATTERNS = {int: "[0-9]{1,18}", float: r"[0-9]{1,18}(\.[0-9]+)?"}


def _get_value_type(parameter: ParamMeta) -> Any:
    """Return `T` for the annotations `T` and `T | None`."""
    return next(iter(get_args(parameter.annotation)), parameter.annotation)


def _convert_value(text: str, value_type: Any) -> object:
    """Raises ValueError unless Typer certainly has the same result."""
    if text and text.isprintable():
        if value_type is str or issubclass(value_type, Enum):
            return value_type(text)
        if value_type is Path and (os.access(text, os.R_OK) or not os.path.lexists(text)):
            return Path(text)
        if value_type in _NUMBER_PATTERNS and re.fullmatch(_NUMBER_PATTERNS[value_type], text):
            return value_type(text)
    raise ValueError(f"{text!r} is not a plain {value_type.__name__}")


def _convert_options(parameters: Sequence[ParamMeta], words: Sequence[str]) -> dict[str, object]:
    by_option = {
        option: parameter
        for parameter in parameters
        for option in parameter.default.param_decls or [f"--{parameter.name.replace('_', '-')}"]
    }
    values: dict[str, object] = {}
    for word in (remaining := iter(words)):
        option, separator, text = word.partition("=")
        if (parameter := by_option.get(option)) is None:
            raise ValueError(f"{option!r} is not a declared option")
        if (value_type := _get_value_type(parameter)) is bool and not separator:
            values[parameter.name] = True
        else:
            text = text if separator else next(remaining, "")
            values[parameter.name] = _convert_value(text, value_type)
    for parameter in (each for each in parameters if each.name not in values):
        declaration = parameter.default
        if declaration.envvar and declaration.envvar in os.environ:
            text = os.environ[declaration.envvar]
            values[parameter.name] = _convert_value(text, _get_value_type(parameter))
        elif declaration.default is ...:
            raise ValueError(f"the option of {parameter.name} is missing")
        else:
            values[parameter.name] = declaration.default
    return values


def parse_plain_options(
    command: Callable[..., None], words: Sequence[str]
) -> dict[str, object] | None:
    """Return the keyword arguments of `command`, or None if Typer must parse `words`.

    `command` has only options with one value or none, and without callbacks or ranges.
    """
    parameters = list(get_params_from_function(command).values())
    try:
        return _convert_options(parameters, words)
    except ValueError:
        return None
