"""Makes the values that a step logs means over its contributors, and saves their epoch totals."""

import zlib
from typing import Any

import torch
from lightning.pytorch.utilities.data import extract_batch_size

from epochfence.frameworks.loop import FrameworkLoop
from epochfence.lightning.refusals import refuse_feature

SLOT_COUNT = 32
"""A job's metric names are fixed, but a module may log a name in some steps only."""
_KINDS = ("total", "size", "last")
_REDUCTIONS: dict[str, Any] = {"mean": sum, "sum": sum, "max": max, "min": min}


class LoggedValues:
    """Takes the calls of `results.log` from the start of a step to its optimizer step."""

    def __init__(self, loop: FrameworkLoop, results: Any) -> None:
        self._loop, self._results, self._log = loop, results, results.log
        results.log = self._record_value
        self.is_recording = False
        self._records: dict[str, list[tuple[float, int]]] = {}

    def begin_step(self) -> None:
        self._records = {}
        self._loop.values["agreed_count"] = len(self._loop.values.get("logged", ()))

    def _record_value(self, hook: str, name: str, value: Any, **options: Any) -> None:
        if not (self.is_recording and isinstance(value, torch.Tensor)):
            refuse_feature(
                self.is_recording and options["on_epoch"],
                f"logging the torchmetrics object {name!r} with on_epoch=True in training",
                "log the tensor that its call returns",
            )
            self._log(hook, name, value, **options)
            return
        reduction = str(getattr(options["reduce_fx"], "__name__", options["reduce_fx"])).lower()
        refuse_feature(
            reduction not in _REDUCTIONS or (options["sync_dist"] and reduction != "mean"),
            f"reduce_fx={reduction} with sync_dist={options['sync_dist']} for {name!r} in training",
            "log a mean",
        )
        table = self._loop.values.setdefault("logged", {})
        flags = [options[key] for key in ("on_step", "on_epoch", "prog_bar", "logger")]
        table[name] = [table.get(name, [len(table)])[0], reduction, *flags]
        refuse_feature(
            len(table) > SLOT_COUNT,
            f"logging over {SLOT_COUNT} names in a training step",
            "pass the others to self.logger.log_metrics",
        )
        size = 1
        if options["on_epoch"] and reduction == "mean":
            size = options["batch_size"] or extract_batch_size(self._results.batch)
        self._records.setdefault(name, []).append((value.item() * size, size))

    def _compute_table_digest(self) -> int:
        slots = sorted((row[0], name) for name, row in self._loop.values.get("logged", {}).items())
        return zlib.crc32(repr(slots).encode())

    def collect_metrics(self) -> dict[str, float | None]:
        metrics: dict[str, float | None] = {"table": self._compute_table_digest()}
        metrics |= {f"{kind}{i}": None for i in range(SLOT_COUNT) for kind in _KINDS}
        for name, records in self._records.items():
            slot, reduction, *_ = self._loop.values["logged"][name]
            totals, sizes = zip(*records, strict=True)
            metrics[f"total{slot}"] = _REDUCTIONS[reduction](totals)
            metrics[f"last{slot}"] = totals[-1] / sizes[-1]
            metrics[f"size{slot}"] = sum(sizes) if reduction == "mean" else 1
        return metrics

    def _log_value(self, name: str, value: float, is_step: bool) -> None:
        _, _, on_step, on_epoch, is_shown, is_logged = self._loop.values["logged"][name]
        hook, suffix = ("training_step", "_step") if is_step else ("on_train_epoch_end", "_epoch")
        options = {"value": torch.tensor(value), "on_step": is_step, "on_epoch": not is_step}
        if on_step and on_epoch:  # Callbacks may monitor the plain name.
            self._log(hook, name, prog_bar=False, logger=False, batch_size=1, **options)
            name += suffix
        self._log(hook, name, prog_bar=is_shown, logger=is_logged, batch_size=1, **options)

    def publish_step(self) -> None:
        values, metrics = self._loop.values, self._loop.replica.metrics
        is_agreed = abs(metrics["table"] - self._compute_table_digest()) < 1e-3
        totals, group_count = values.setdefault("epoch_totals", {}), self._loop.count_contributors()
        for name, (slot, reduction, on_step, on_epoch, *_) in values.get("logged", {}).items():
            # Groups that log different new names in one step give them conflicting slots.
            if f"total{slot}" not in metrics or not (is_agreed or slot < values["agreed_count"]):
                continue
            total, size = metrics[f"total{slot}"], metrics[f"size{slot}"]
            if on_step:
                self._log_value(name, metrics[f"last{slot}"], is_step=True)
            if on_epoch and reduction == "mean":
                previous = totals.get(name, (0.0, 0.0))
                totals[name] = previous[0] + total * group_count, previous[1] + size * group_count
            elif on_epoch:
                totals[name] = _REDUCTIONS[reduction]([total, *totals.get(name, ())[:1]]), 1

    def publish_epoch(self) -> None:
        for name, (total, size) in self._loop.values.pop("epoch_totals", {}).items():
            self._log_value(name, total / size, is_step=False)
