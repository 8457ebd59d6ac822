"""`requires_grad` as state, so that a healed group trains the parameters that the others do."""

import logging
from collections.abc import Mapping
from itertools import repeat

import numpy as np
from torch import Tensor

from epochfence.errors import ConfigurationError
from epochfence.state.memory import Array
from epochfence.torch.auxiliary.loaded_values import ExportedFlag
from epochfence.torch.model.parameters import sort_parameters

logger = logging.getLogger(__name__)
SORTED_PREFIX = "sorted:"
"""Of a mask in name order. Before 0.5.0, masks were in registration order."""


class RequiresGradFlags:
    """A mask has one bit per parameter, in hexadecimal. It is None until an update records it."""

    def __init__(self, parameters: dict[str, Tensor]) -> None:
        self._parameters = sort_parameters(parameters)
        indexes = {name: index for index, name in enumerate(parameters)}
        self._registration_indexes = np.array([indexes[name] for name in self._parameters])
        self._initial_flags = self.read_flags()
        """Those of step 0, whose state has no mask."""
        self._unreported_flags: list[bool] = []
        self._ambiguous_names: list[str] = []
        """Frozen by this program, and trained at the end of a job that began before 0.5.0."""

    def read_flags(self) -> list[bool]:
        return [parameter.requires_grad for parameter in self._parameters.values()]

    def find_changed_name(self, expected: list[bool]) -> str:
        return list(self._parameters)[np.not_equal(self.read_flags(), expected).argmax()]

    def encode_mask(self, *, is_sorted: bool = True) -> str:
        flags = np.array(self.read_flags())
        if not is_sorted:
            flags = flags[self._registration_indexes.argsort()]
        return SORTED_PREFIX * is_sorted + np.packbits(flags).tobytes().hex()

    def _decode_mask(self, mask: str) -> Array:
        packed = np.frombuffer(bytes.fromhex(mask.removeprefix(SORTED_PREFIX)), np.uint8)
        flags = np.unpackbits(packed, count=len(self._parameters)).astype(bool)
        return flags if mask.startswith(SORTED_PREFIX) else flags[self._registration_indexes]

    def _write_flags(self, flags: list[bool]) -> None:
        if flags == self.read_flags():
            return
        for parameter, flag in zip(self._parameters.values(), flags, strict=True):
            parameter.requires_grad = flag

    def record_initial_flags(self, exported: Mapping[int, ExportedFlag]) -> None:
        """An export's flag wins, unless this program starts with another than the exported one."""
        self._unreported_flags = self.read_flags()
        self._initial_flags = [
            flag.final
            if (flag := exported.get(id(parameter))) and flag.initial == parameter.requires_grad
            else parameter.requires_grad
            for parameter in self._parameters.values()
        ]
        self._ambiguous_names = [
            name
            for name, parameter in self._parameters.items()
            if exported.get(id(parameter)) == (None, True) and not parameter.requires_grad
        ]
        for name, parameter in self._parameters.items():
            if exported.get(id(parameter)) == (None, not parameter.requires_grad):
                logger.warning(
                    "requires_grad of %r is %s in this program and %s in the export, whose job "
                    "began before 0.5.0; this program's flags are used",
                    name,
                    parameter.requires_grad,
                    not parameter.requires_grad,
                )
                break

    def check_first_step(self) -> None:
        """The exported job may have unfrozen a parameter, or this program may be a new stage."""
        for name in self._ambiguous_names:
            if not self._parameters[name].requires_grad:
                raise ConfigurationError(
                    f"parameter {name!r} is frozen before the loop, but trained in the export, "
                    "whose job began before 0.5.0 and may have unfrozen it; remove the freeze to "
                    "continue that job, or freeze it inside the first step instead"
                )

    def decode_exported_flags(self, initial: str | None, final: str) -> dict[int, ExportedFlag]:
        """The mask `initial` is empty if no parameter was frozen, and None if it is unknown."""
        default = None if initial is None else True
        initial_flags = self._decode_mask(initial).tolist() if initial else repeat(default)
        flags = map(ExportedFlag, initial_flags, self._decode_mask(final).tolist())
        return dict(zip(map(id, self._parameters.values()), flags, strict=True))

    def load_mask(self, mask: str | None) -> None:
        previous = dict(zip(self._parameters, self._unreported_flags, strict=False))
        self._unreported_flags = []
        self._write_flags(self._initial_flags if mask is None else self._decode_mask(mask).tolist())
        if names := [n for n in previous if self._parameters[n].requires_grad != previous[n]]:
            logger.warning(
                "requires_grad of %r is %s in the saved state and %s in this program (%d such "
                "parameters); the saved value is used. To replace it, assign it inside a step",
                names[0],
                not previous[names[0]],
                previous[names[0]],
                len(names),
            )

    def pack_flags(self) -> Array:
        flags = np.array(self.read_flags())
        return np.array([flags, ~flags], np.float32)

    def apply_changes(self, fractions: Array, mask: str | None, *, is_sorted: bool) -> None:
        """Invert each flag of `mask` that at least one contributor has changed."""
        is_trained, is_frozen = (
            fractions if is_sorted else fractions[:, self._registration_indexes]
        ) > 0
        if mask is not None:
            is_trained = np.where(self._decode_mask(mask), ~is_frozen, is_trained)
        elif (is_mixed := is_trained & is_frozen).any():
            raise ConfigurationError(
                f"requires_grad of parameter {list(self._parameters)[is_mixed.argmax()]!r} differs "
                "between the groups; freeze the same parameters in every group"
            )
        self._write_flags(is_trained.tolist())
