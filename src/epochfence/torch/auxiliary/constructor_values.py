"""The numbers that a program created its optimizers and schedulers with, and their overrides."""

import logging
from collections.abc import Iterable, Mapping
from typing import Any

from epochfence.errors import ConfigurationError
from epochfence.torch.auxiliary.assignments import ScalarPath, read_scalars, write_scalars
from epochfence.torch.auxiliary.loaded_values import LoadedValues
from epochfence.torch.auxiliary.scheduler_arguments import read_fixed_arguments
from epochfence.torch.auxiliary.state import AuxiliaryState
from epochfence.torch.optim.optimizers import Optimizers

logger = logging.getLogger(__name__)
_DIFFERENCE = "%s is %r in the saved state and %r in this program; %s"


class ConstructorValues:
    """A saved state replaces these values, unless `override_keys` names them.

    The state records each overriding value, so that a restart does not apply it a second time.
    """

    def __init__(
        self,
        optimizer: Optimizers,
        auxiliary: AuxiliaryState,
        override_keys: Iterable[str],
        loaded: LoadedValues,
    ) -> None:
        self._optimizer, self._auxiliary = optimizer, auxiliary
        self._scheduler = auxiliary.schedulers.saved
        self._values = read_scalars(optimizer, self._scheduler)
        self._fixed_arguments = read_fixed_arguments(self._scheduler)
        known_keys = {path.key for path in self._values}
        is_collection = isinstance(override_keys, Iterable) and not isinstance(
            override_keys, str | Mapping
        )
        self.override_keys = set(override_keys) if is_collection else set()
        if not is_collection or self.override_keys - known_keys:
            raise ConfigurationError(
                f"override_hyperparameters={override_keys!r}, expected a list of keys from "
                f"{sorted(known_keys)}"
            )
        scheduled_indexes = auxiliary.schedulers.list_scheduled_groups()
        self._initial_record: dict[str, Any] = {}
        """The `program_values` of step 0, which step 1 saves."""
        self._restore_constructed_values(loaded, scheduled_indexes)
        self._plateau_paths = {
            path
            for path in self._values
            if path.key == "lr"
            and path.group_index in scheduled_indexes
            and path._replace(key="initial_lr") not in self._values
        }
        """Of the rates whose scheduler sets no `initial_lr`, such as ReduceLROnPlateau."""
        current = read_scalars(optimizer, self._scheduler)
        for path in self._plateau_paths:
            self._initial_record.setdefault(str(path), current[path])
        self._confirmed_step_index: int | None = None
        """Of a step that began with all overrides in its state, which may still be aborted."""
        self._are_overrides_saved = False
        self._has_reported = False
        self._replaced: dict[ScalarPath, tuple[object, float, float]] = {}
        """The option's object, its saved value and the constructor's, until they are reported."""

    def _restore_constructed_values(self, loaded: LoadedValues, scheduled: list[int]) -> None:
        """Use the values that `load_export` has replaced, unless the program assigned others."""
        for path, value in list(self._values.items()):
            owners = (self._optimizer, self._scheduler)
            scalar = loaded.scalars.get(path.get_address(*owners))
            is_new = scalar is None or scalar.constructed is None
            if is_new and path.key == "initial_lr" and path.group_index in scheduled:
                # The scheduler was created after load_export.
                rate = loaded.scalars.get(path._replace(key="lr").get_address(*owners))
                scalar = scalar._replace(constructed=rate.constructed) if scalar and rate else rate
            if scalar is None or scalar.loaded != value:
                continue
            if scalar.constructed is None:
                del self._values[path]
                continue
            self._values[path] = scalar.constructed
            if str(path) in loaded.program_values:
                self._initial_record[str(path)] = loaded.program_values[str(path)]

    def _get_record(self) -> dict[str, Any]:
        state = self._auxiliary
        return self._initial_record if state.is_initial else state.program_values

    def _find_differences(self) -> dict[ScalarPath, float]:
        """A scheduler changes `lr`, which then keeps its ratio to the initial rate."""
        saved, record = read_scalars(self._optimizer, self._scheduler), self._get_record()
        values = {p: value for p, value in self._values.items() if record.get(str(p)) != value}
        for path, value in self._values.items():
            lr_path = path._replace(key="lr")
            if (path.key == "initial_lr" or path in self._plateau_paths) and lr_path in saved:
                initial_rate = saved.get(path, value)
                if path in self._plateau_paths or path not in values:
                    initial_rate = record.get(str(path), initial_rate)
                if initial_rate == value:
                    values[lr_path] = saved[lr_path]
                elif initial_rate:
                    values[lr_path] = saved[lr_path] / initial_rate * value
            if path.key == "max_momentum":  # OneCycleLR and CyclicLR change the momentum too.
                values.pop(path._replace(key="momentum"), None)
                values.pop(path._replace(key="betas", item_index=0), None)
        return {path: value for path, value in values.items() if saved.get(path, value) != value}

    def _is_overridden(self, path: ScalarPath) -> bool:
        keys = {"lr", "initial_lr"} if path.key in ("lr", "initial_lr") else {path.key}
        return bool(keys & self.override_keys)

    def report_differences(self) -> None:
        """Log, once, the differences from the saved values, or defer them to the step's end."""
        if self._has_reported:
            return
        self._has_reported, saved = True, read_scalars(self._optimizer, self._scheduler)
        for path, value in self._find_differences().items():
            if self._is_overridden(path):
                outcome = "override_hyperparameters selects this program's value"
                logger.warning(_DIFFERENCE, path, saved[path], value, outcome)
            else:
                self._replaced[path] = (self._get_option(path), saved[path], value)
        for name, argument in read_fixed_arguments(self._scheduler).items():
            if argument != self._fixed_arguments.get(name, argument):
                outcome = (
                    "the saved value is used. To replace it, start a new job from an export, and "
                    "create the scheduler with last_epoch= after load_export"
                )
                logger.warning(_DIFFERENCE, name, argument, self._fixed_arguments[name], outcome)

    def _get_option(self, path: ScalarPath) -> object:
        return path.get_options(self._optimizer, self._scheduler).get(path.key)

    def report_unassigned_differences(self) -> None:
        """Call at a step's end. A saved value that the loop has overwritten is not used."""
        replaced, self._replaced = self._replaced, {}
        current = read_scalars(self._optimizer, self._scheduler) if replaced else {}
        for path, (option, saved, value) in replaced.items():
            if self._get_option(path) is option and current.get(path) == saved:
                outcome = (
                    "the saved value is used. To replace it, pass "
                    f"override_hyperparameters=[{path.key!r}] to Replica"
                )
                logger.warning(_DIFFERENCE, path, saved, value, outcome)

    def repeat_overrides(self) -> None:
        """A rollback may have restored the values that were overridden."""
        self._confirmed_step_index, self._has_reported = None, False
        self._are_overrides_saved = False

    def record_update(self, step_index: int) -> None:
        """An update of a step before the confirmed one replaces an aborted update."""
        if step_index < (self._confirmed_step_index or 0):
            self._confirmed_step_index = None

    def assign_overrides(self, step_index: int) -> None:
        """Assign as a loop would, until a saved step has the overrides.

        Afterwards, a member that restarts with other values may replace them.
        """
        # After a gap, a heal may have replaced the aborted step that had the overrides.
        self._are_overrides_saved |= self._confirmed_step_index == step_index - 1
        if self._are_overrides_saved:
            return
        state = self._auxiliary
        values = {p: v for p, v in self._find_differences().items() if self._is_overridden(p)}
        write_scalars(self._optimizer, self._scheduler, values)
        for path in (path for path in values if path.key == "initial_lr"):
            group = self._optimizer.param_groups[path.group_index]
            # The submission updates the automatic schedulers, just before it steps them.
            state.schedulers.set_base_lr(group, includes_automatic=False)
        record = self._get_record() | {
            str(path): value
            for path, value in self._values.items()
            if self._is_overridden(path)
            and not (path.key == "lr" and path._replace(key="initial_lr") in self._values)
        }
        self._confirmed_step_index = None if state.propose_program_values(record) else step_index
