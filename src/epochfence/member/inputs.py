"""The inputs that a program has declared to one member."""

import math
from collections.abc import Iterable, Mapping

import numpy as np

from epochfence.checkpoint.info import ExportInfo
from epochfence.checkpoint.loaded import take_loaded_exports
from epochfence.errors import ConfigurationError
from epochfence.protocol.inputs import (
    INPUT_NAME_PATTERN,
    LAYOUT_PREFIX,
    Declaration,
    describe_conflicts,
    describe_override,
    find_conflicts,
)
from epochfence.protocol.member_settings import MemberSettings

InputValue = str | int | float | bool | None
MAX_INPUT_CHARACTERS = 1 << 16
"""Of all names and values together. Every epoch record holds them."""


def _encode_input(name: object, value: object) -> str:
    if not isinstance(name, str) or not INPUT_NAME_PATTERN.fullmatch(name):
        raise ConfigurationError(f"input name {name!r} must consist of letters, digits and _./-")
    value = value.item() if isinstance(value, np.generic) else value
    if not isinstance(value, InputValue):
        raise ConfigurationError(
            f"input {name!r} is a {type(value).__name__}, expected a str, int, float, bool or None"
        )
    return str(value)


def _describe_export(info: ExportInfo) -> str:
    return f"the export of step {info.step} of job {info.job_id}"


def _is_batch_repartitioned(name: str, *jobs: Mapping[str, str]) -> bool:
    """Return whether input `name` only splits a group's batch among another number of ranks."""
    prefix = name[: name.rfind(".") + 1]
    factors = (f"{prefix}batch_size", f"{prefix}data_parallel_size")
    return (
        name in factors
        and all(inputs.get(factor, "").isdecimal() for inputs in jobs for factor in factors)
        and len({math.prod(int(inputs[factor]) for factor in factors) for inputs in jobs}) == 1
    )


class MemberInputs:
    def __init__(self, settings: MemberSettings, arrays: Iterable[object]) -> None:
        """`arrays` is the state, into which an export may have been loaded."""
        self._settings = settings
        self._inputs: dict[str, str] = {}
        self._export_description = ""
        self._continued_export: ExportInfo | None = None
        self._arrays = arrays
        self._adopt_loaded_exports()

    def _adopt_loaded_exports(self) -> None:
        position = self._settings.batch_position
        for export in take_loaded_exports():
            if export.may_be_source_of(self._arrays):
                self._export_description = _describe_export(export.info)
            if (
                position
                and position.batch_count
                and position.consumed_count == export.info.batch_count
            ):
                self._continued_export = export.info

    def add_inputs(self, values: Mapping[str, InputValue]) -> None:
        inputs = {name: _encode_input(name, value) for name, value in values.items()}
        if names := find_conflicts(inputs, self._inputs):
            raise ConfigurationError(
                describe_conflicts(names, "this call", inputs, "an earlier call", self._inputs)
            )
        if export := self._continued_export:
            conflicts = [
                name
                for name in find_conflicts(inputs, export.inputs)
                if not name.startswith(LAYOUT_PREFIX)
                and not _is_batch_repartitioned(name, inputs, export.inputs)
            ]
            if names := [name for name in conflicts if name not in self._settings.override_inputs]:
                owner = f"{_describe_export(export)}, which batch_position continues,"
                raise ConfigurationError(
                    describe_conflicts(names, "this member", inputs, owner, export.inputs)
                    + f"; pass the export's values, or {describe_override(names)}"
                )
        inputs = self._inputs | inputs
        if (size := sum(map(len, (*inputs, *inputs.values())))) > MAX_INPUT_CHARACTERS:
            raise ConfigurationError(
                f"the inputs have {size} characters, more than {MAX_INPUT_CHARACTERS}"
            )
        self._inputs = inputs

    def create_declaration(self) -> Declaration:
        self._adopt_loaded_exports()  # A program may load between `Replica(...)` and `with`.
        settings = self._settings
        return Declaration(
            self._inputs,
            tuple(n for n in settings.override_inputs if not n.startswith(LAYOUT_PREFIX)),
            settings.initial_state_group,
            self._export_description,
        )
