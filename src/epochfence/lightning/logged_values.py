"""Makes the values that a step logs means over its contributors, and saves their epoch totals."""

import re
import zlib
from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager
from typing import Any

import torch
from lightning.pytorch.utilities.data import extract_batch_size

from epochfence.errors import create_unsaved_change_error
from epochfence.frameworks.loop import FrameworkLoop
from epochfence.lightning.refusals import refuse_feature

SLOT_COUNT = 32
"""A job's metric names are fixed, but a module may log a name in some steps only."""
_REDUCTIONS: dict[str, Any] = {"mean": sum, "sum": sum, "max": max, "min": min}
_EMPTY_SLOT: dict[str, float | None] = {"name": None, "last": None, "total": 0, "size": 0}
_EPILOGUE_HOOKS = ("optimizer_step", "on_train_batch_end")
_EPOCH_START_HOOK = "on_train_epoch_start"
MAX_CALLBACK_METRIC_COUNT = 64


def select_callback_metrics(trainer: Any) -> dict[str, torch.Tensor]:
    """Return those to save with a step: first what callbacks and schedulers refer to."""
    monitors = (*trainer.callbacks, *trainer.lr_scheduler_configs)
    monitored = {str(getattr(each, "monitor", None)) for each in monitors}
    for callback in trainer.checkpoint_callbacks:
        monitored.update(re.findall(r"\{(.*?)[:}]", getattr(callback, "filename", None) or ""))
    metrics = {
        name: value
        for name, value in trainer.callback_metrics.items()
        if isinstance(value, torch.Tensor) and value.numel() == 1
    }
    names = sorted(metrics, key=lambda name: (name not in monitored, name))
    return {name: metrics[name].detach().clone() for name in names[:MAX_CALLBACK_METRIC_COUNT]}


class LoggedNames:
    """Each name's slot and options. As a separate object, it wins on the group that adds one."""

    def __init__(self) -> None:
        self.rows: dict[str, list[Any]] = {}

    def state_dict(self) -> dict[str, list[Any]]:
        return dict(self.rows)

    def load_state_dict(self, state: dict[str, list[Any]]) -> None:
        self.rows = dict(state)


class LoggedValues:
    """Takes the calls of `results.log` from the start of a step to its optimizer step."""

    def __init__(
        self,
        loop: FrameworkLoop,
        names: LoggedNames,
        trainer: Any,
        world_size: int,
        batch_independent_metrics: Collection[str],
    ) -> None:
        self._batch_independent_metrics = batch_independent_metrics
        results, self._connector = trainer.fit_loop.epoch_loop._results, trainer._logger_connector
        self._local_metrics: dict[str, torch.Tensor] = {}
        """This group's values in `callback_metrics`, for names that have no mean yet."""
        self._loop, self._results, self._log = loop, results, results.log
        results.log = self._record_value
        self._world_size, self.is_recording = world_size, False
        self._metric_objects: dict[str, Any] = {}
        self._names = names
        self._records: dict[str, list[tuple[float, int]]] = {}
        self._submitted_records: dict[int, dict[str, list[tuple[float, int]]]] = {}
        """The records of this group's batches in the step, by batch index."""
        self._submitted_rows: dict[str, list[Any]] = {}
        self._last_values: dict[str, float] = {}
        self._restored_start_values: dict[str, list[Any]] | None = None
        self._train_start_values = self._collect_values("on_train_start")
        self.epilogue_names: set[str] = set()
        """The loggers' names of the values that hooks have logged after an optimizer step."""

    @property
    def _table(self) -> dict[str, list[Any]]:
        self._names.rows.update(self._loop.values.pop("logged", {}))  # Saved by 0.4.0.
        return self._names.rows

    def discard_step(self) -> None:
        self.remove_local_metrics()
        self.is_recording, self._records, self._last_values = False, {}, {}
        self._submitted_records = {}

    def restart_step(self) -> None:
        """Keep the names of the submitted batch, so that the next one gives them the same slots."""
        self.remove_local_metrics()
        self._table.update(self._submitted_rows)
        self._records, self._last_values = {}, {}

    def _expose_local_metric(self, name: str, value: torch.Tensor) -> None:
        metrics = self._connector._callback_metrics
        if metrics.get(name) is self._local_metrics.get(name):
            metrics[name] = self._local_metrics[name] = value.detach().clone()

    def remove_local_metrics(self) -> None:
        """Call before `callback_metrics` are saved, since groups must propose equal ones."""
        metrics = self._connector._callback_metrics
        while self._local_metrics:
            name, value = self._local_metrics.popitem()
            if metrics.get(name) is value:
                del metrics[name]

    def _collect_values(self, hook: str) -> list[tuple[str, list[Any]]]:
        return [
            (each.meta.name, [each.compute().item(), each.meta.prog_bar, each.meta.logger])
            for _, each in self._results.valid_items()
            if each.meta.fx == hook and each.is_tensor
        ]

    def _restore_values(self, hook: str, rows: Iterable[tuple[str, list[Any]]]) -> None:
        for name, (value, is_shown, is_logged) in rows:
            tensor = torch.tensor(value)
            self._log(hook, name, tensor, prog_bar=is_shown, logger=is_logged, batch_size=1)

    def restore_train_start(self) -> None:
        """The values of `on_train_start` belong to epoch 0, but each new position resets them."""
        self._restore_values("train_start", self._train_start_values)

    @contextmanager
    def track_epoch_start(self, is_dry_run: bool) -> Iterator[None]:
        """Save what the hook logs. In a dry run it sees a later model, so log the saved values."""
        values = self._loop.values
        self._restored_start_values = values.get("epoch_start") if is_dry_run else None
        self._restore_values("epoch_start", (self._restored_start_values or {}).items())
        yield
        if not is_dry_run:
            values["epoch_start"] = dict(self._collect_values(_EPOCH_START_HOOK)[:SLOT_COUNT])

    @contextmanager
    def discard_values(self) -> Iterator[None]:
        self._results.log = lambda *_, **__: None
        try:
            yield
        finally:
            self._results.log = self._record_value

    def _is_restored(self, hook: str, name: str) -> bool:
        """Return whether `track_epoch_start` has replaced the calls for `name` in `hook`."""
        if hook != _EPOCH_START_HOOK or (restored := self._restored_start_values) is None:
            return False
        return name in restored or len(restored) < SLOT_COUNT

    def _declare_name(self, name: str, options: list[Any]) -> None:
        table = self._table
        table[name] = [table.get(name, [len(table)])[0], *options]
        refuse_feature(
            len(table) > SLOT_COUNT,
            f"logging over {SLOT_COUNT} names in a training step",
            "pass the others to self.logger.log_metrics",
        )

    def _record_value(self, hook: str, name: str, value: Any, **options: Any) -> None:
        refuse_feature(
            not self.is_recording and options["sync_dist"] and self._world_size > 1,
            f"sync_dist=True for {name!r} in {hook}, which is outside a step's all-reduce",
            "log it in training_step with on_epoch=True, or omit sync_dist if groups agree on it",
        )
        if isinstance(value, torch.Tensor) and self._is_restored(hook, name):
            return
        if hook in _EPILOGUE_HOOKS and options["on_step"] and not self.is_recording:
            self.epilogue_names.add(f"{name}_step" if options["on_epoch"] else name)
        if not (self.is_recording or (hook in _EPILOGUE_HOOKS and options["on_epoch"])):
            self._log(hook, name, value, **options)
            return
        if not isinstance(value, torch.Tensor):
            refuse_feature(
                options["on_epoch"],
                f"logging the torchmetrics object {name!r} with on_epoch=True in training",
                "log the tensor that its call returns",
            )
            self._metric_objects[name] = value
            if (value := value._forward_cache) is None:
                return
        reduction = str(getattr(options["reduce_fx"], "__name__", options["reduce_fx"])).lower()
        refuse_feature(
            reduction not in _REDUCTIONS or (options["sync_dist"] and reduction != "mean"),
            f"reduce_fx={reduction} with sync_dist={options['sync_dist']} for {name!r} in training",
            "log a mean",
        )
        flags = [options[key] for key in ("on_step", "on_epoch", "prog_bar", "logger")]
        self._declare_name(name, [reduction, *flags])
        size = 1
        if options["on_epoch"] and reduction == "mean":
            size = options["batch_size"] or extract_batch_size(self._results.batch)
        if self.is_recording:
            self._records.setdefault(name, []).append((value.item() * size, size))
            self._last_values[name] = value.item()
            if options["on_step"]:
                self._expose_local_metric(name, value)
                if options["on_epoch"]:
                    self._expose_local_metric(f"{name}_step", value)
            return
        if name not in self._batch_independent_metrics:
            raise create_unsaved_change_error(
                f"{hook} logs {name!r} with on_epoch=True after the optimizer's step, but it sees "
                "only one group's batch, and another batch when a fault repeats it; log it in "
                "training_step, or if it depends on no batch, output or gradient, pass "
                f"batch_independent_metrics=[{name!r}] to EpochfenceStrategy"
            )
        if options["on_step"]:
            self._log_value(name, float(value.item()), is_step=True)
        self._add_to_epoch(name, value.item() * size, size)

    def collect_metrics(self) -> dict[str, float | None]:
        metrics = {f"{k}{slot}": v for slot in range(SLOT_COUNT) for k, v in _EMPTY_SLOT.items()}
        self._submitted_rows = dict(self._table)
        if (step := self._loop.step) and not step.is_warmup:
            self._submitted_records[step.batch_index] = self._records
        for name, records in self._records.items():
            slot, reduction, *_ = self._table[name]
            totals, sizes = zip(*records, strict=True)
            metrics[f"name{slot}"] = zlib.crc32(name.encode())
            metrics[f"total{slot}"] = _REDUCTIONS[reduction](totals)
            metrics[f"last{slot}"] = self._last_values.get(name)
            metrics[f"size{slot}"] = sum(sizes) if reduction == "mean" else 1
        return metrics

    def _log_value(self, name: str, value: float, is_step: bool) -> None:
        _, _, on_step, on_epoch, is_shown, is_logged = self._table[name]
        # `LightningModule.log` resets the results of the hook that calls it, so these have none.
        hook, suffix = ("step_means", "_step") if is_step else ("epoch_totals", "_epoch")
        options = {"value": torch.tensor(value), "on_step": is_step, "on_epoch": not is_step}
        if on_step and on_epoch:  # Callbacks may monitor the plain name.
            self._log(hook, name, prog_bar=False, logger=False, batch_size=1, **options)
            name += suffix
        self._log(hook, name, prog_bar=is_shown, logger=is_logged, batch_size=1, **options)

    def publish_step(self) -> None:
        metrics = self._loop.replica.metrics
        records: dict[str, list[tuple[float, int]]] = {}
        for batch_records in self._submitted_records.values():
            for name, entries in batch_records.items():
                records.setdefault(name, []).extend(entries)
        self.discard_step()
        for name, (slot, _, on_step, on_epoch, *_) in self._table.items():
            digest = zlib.crc32(name.encode())
            has_conflict = abs(metrics.get(f"name{slot}", digest) - digest) > 1e-3
            if has_conflict or not metrics.get(f"size{slot}"):
                continue
            if name in records and self._submitted_rows[name][0] == slot:
                del records[name]
            if on_step and f"last{slot}" in metrics:
                self._log_value(name, metrics[f"last{slot}"], is_step=True)
            if on_epoch:
                self._add_to_epoch(name, metrics[f"total{slot}"], metrics[f"size{slot}"])
        # Groups that log different new names in one step give them conflicting slots. Such values
        # reach the epoch's totals with the next step.
        for name, unpublished in records.items():
            _, _, _, on_epoch, *_ = row = self._submitted_rows[name]
            self._declare_name(name, row[1:])
            if on_epoch:
                self._records[name] = unpublished

    def _add_to_epoch(self, name: str, total: float, size: float) -> None:
        """`total` and `size` are means over all contributors, also those that logged nothing."""
        values, count = self._loop.values, self._loop.count_contributors()
        totals, reduction = values.setdefault("epoch_totals", {}), self._table[name][1]
        if reduction == "mean":
            previous = totals.get(name, (0.0, 0.0))
            totals[name] = previous[0] + total * count, previous[1] + size * count
        else:
            value = total if reduction == "sum" else total / size
            totals[name] = _REDUCTIONS[reduction]([value, *totals.get(name, ())[:1]]), 1

    def reset_metric_objects(self) -> None:
        while self._metric_objects:
            self._metric_objects.popitem()[1].reset()

    def publish_epoch(self) -> None:
        self.discard_step()
        for name, (total, size) in self._loop.values.pop("epoch_totals", {}).items():
            self._log_value(name, total / size, is_step=False)
