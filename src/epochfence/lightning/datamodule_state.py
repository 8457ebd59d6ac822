"""Makes a LightningDataModule an entry of the Replica's `state=`."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

import xxhash
from lightning.pytorch import LightningDataModule
from lightning.pytorch.utilities.model_helpers import is_overridden
from torch import Tensor
from torch.utils.data import DataLoader, Dataset

from epochfence.errors import ConfigurationError
from epochfence.frameworks.deferred_loads import DeferredLoads
from epochfence.frameworks.snapshots import GeneratorSnapshot
from epochfence.lightning.loader_values import LoaderCopies, iter_objects
from epochfence.lightning.refusals import refuse_feature
from epochfence.torch.auxiliary.json_values import format_value
from epochfence.torch.data.loader_options import is_stream
from epochfence.torch.determinism import seed_generators

MAX_INITIAL_STATE_BYTES = 48 << 10
"""It shares 64 KiB with the schedulers and the callbacks."""


def _get_attributes(owner: object) -> dict[str, Any]:
    return getattr(owner, "__dict__", {})


def _has_other_numbers(dataset: object, replacement: object) -> bool:
    """Private attributes are omitted, since they may count the reads."""
    values = _get_attributes(replacement)
    return any(
        isinstance(value, int | float) and repr(value) != repr(values.get(name, value))
        for name, value in _get_attributes(dataset).items()
        if not name.startswith("_")
    )


def _has_other_contents(container: object, replacement: object) -> bool:
    try:
        return format_value(container) != format_value(replacement)
    except ConfigurationError:  # One of them is not a value of a state.
        return False


class DataModuleState:
    """Both hooks see counters of 0, and default generators with seed 0.

    The job restores those itself, and the Replica reads and loads a state at different values of
    them. The saved state thus depends only on the DataModule's own attributes.
    """

    def __init__(self, datamodule: LightningDataModule, fit_loop: Any) -> None:
        self._datamodule, self._fit_loop = datamodule, fit_loop
        self._loader_roots: dict[str, Any] = {}
        self.deferred_loads = DeferredLoads(self._call_load_hook)
        self._replaced_objects: dict[str, object] = {}
        """By attribute name, the first object that the program's `load_state_dict` has replaced."""
        self._saved_names: set[str] = set()
        """The attributes among those that hold an entry of the state."""
        generators = GeneratorSnapshot()
        seed_generators(0)
        self._seeded_generators = GeneratorSnapshot()
        generators.restore_state()
        try:
            byte_count = len(format_value(self.state_dict()))
            problem = f"it has {byte_count} bytes" if byte_count > MAX_INITIAL_STATE_BYTES else ""
        except ConfigurationError as error:
            problem = str(error)
        refuse_feature(
            problem,
            f"the result of {type(datamodule).__name__}.state_dict ({problem})",
            f"return only what training changes, in at most {MAX_INITIAL_STATE_BYTES} bytes of "
            "JSON, and derive the rest in setup(); if training needs none of it after a resume, "
            "pass stateless_datamodule=True to EpochfenceStrategy",
        )

    def compute_digest(self) -> str:
        return xxhash.xxh3_64_hexdigest(format_value(self.state_dict()).encode())

    @contextmanager
    def _hide_job_position(self) -> Iterator[None]:
        epoch_loop = self._fit_loop.epoch_loop
        with ExitStack() as restorations:
            restorations.callback(GeneratorSnapshot().restore_state)
            self._seeded_generators.restore_state()
            for progress in (
                self._fit_loop.epoch_progress,
                epoch_loop.batch_progress,
                epoch_loop.automatic_optimization.optim_progress.optimizer.step,
            ):
                for counters in vars(progress.total), vars(progress.current):
                    restorations.callback(counters.update, dict(counters))
                    counters.update(dict.fromkeys(counters, 0))
            yield

    def state_dict(self) -> dict[str, Any]:
        state: dict[str, Any] | None = self.deferred_loads.pending_state
        if state is not None:
            return state
        with self._hide_job_position():
            return self._datamodule.state_dict() or {}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self.deferred_loads.request_load(state)

    def _call_load_hook(self, state: dict[str, Any]) -> None:
        """The Replica loads in every step, but a DataModule may rebuild its data in each load."""
        if format_value(state) == format_value(self.state_dict()):
            return
        previous, entries = dict(vars(self._datamodule)), dict(state)
        with self._hide_job_position():
            self._datamodule.load_state_dict(state)
        for name, value in vars(self._datamodule).items():
            if previous.get(name, value) is not value:
                self._replaced_objects.setdefault(name, previous[name])
                if name in entries or any(value is entry for entry in entries.values()):
                    self._saved_names.add(name)

    def attach_loader(self, loader: DataLoader[Any], values: dict[str, Any]) -> None:
        """Call before the job loads its state. `values` is saved with each step."""
        names = "dataset", "collate_fn", "sampler", "batch_sampler"
        self._loader_roots = {name: getattr(loader, name) for name in names}
        # The job restores a stateful stream itself, and its position differs between the groups.
        is_stateful = is_stream(loader.dataset) and hasattr(loader.dataset, "load_state_dict")
        roots = {"collate_fn": loader.collate_fn} if is_stateful else self._loader_roots
        self._copies = LoaderCopies(roots, self.state_dict(), values)

    def record_copies(self) -> None:
        self._copies.record_copies(self.state_dict())

    def compare_copies(self) -> None:
        self._copies.compare_copies(self.state_dict())

    def check_loader(self) -> None:
        """Call before a step's batches. Refuses a loader that lacks a part of a loaded state."""
        self._check_replaced_objects()
        if self._copies.has_outdated_copies:
            description = self._copies.find_outdated_copy(self.state_dict())
            refuse_feature(
                description,
                f"a {type(self._datamodule).__name__}.load_state_dict that leaves the training "
                f"loader's {description},",
                "let it also assign that value in the existing loader, since train_dataloader() "
                "is not called again, and repeat the command",
            )

    def _check_replaced_objects(self) -> None:
        """Refuse a loader that holds an object which a load has replaced by a different one."""
        replaced_objects = {
            name: replaced
            for name, replaced in self._replaced_objects.items()
            if not isinstance(replaced, int | float | str | None)
        }
        dataset = self._loader_roots["dataset"]
        objects = iter_objects(self._loader_roots) if replaced_objects else ()
        held_ids = {id(each) for _, each in objects} | {*map(id, _get_attributes(dataset).values())}
        for name, replaced in replaced_objects.items():
            current = getattr(self._datamodule, name, replaced)
            if id(replaced) not in held_ids or id(current) in held_ids:
                continue  # The attribute may select one of the loader's objects.
            if isinstance(replaced, dict | list | Tensor) and replaced is not dataset:
                is_stale = name in self._saved_names and _has_other_contents(replaced, current)
            else:
                is_stale = isinstance(replaced, Dataset) or replaced is dataset
                is_stale = is_stale and _has_other_numbers(replaced, current)
            refuse_feature(
                is_stale,
                f"a {type(self._datamodule).__name__}.load_state_dict that replaces the attribute "
                f"{name!r}, whose previous object the training loader still holds",
                "change that object in place, as with dict.update, and repeat the command",
            )


def collect_datamodule_state(trainer: Any) -> dict[str, DataModuleState]:
    datamodule = trainer.datamodule
    if trainer.strategy.has_stateless_datamodule or not is_overridden(
        "load_state_dict", datamodule
    ):
        return {}
    return {"datamodule": DataModuleState(datamodule, trainer.fit_loop)}
