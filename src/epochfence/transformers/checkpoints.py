"""The best checkpoint and the rotation in an `output_dir` that groups at several steps share."""

import operator
from contextlib import suppress
from pathlib import Path
from typing import Any

from transformers.trainer_utils import PREFIX_CHECKPOINT_DIR

from epochfence.frameworks.output import OutputWriter, read_record


class CheckpointDirectory:
    def __init__(self, arguments: Any, state: Any) -> None:
        self._arguments, self._state = arguments, state
        self._path = Path(arguments.output_dir)

    def _list_checkpoints(self) -> list[Path]:
        """Return them in the order of their writes."""
        times = {}
        for path in self._path.glob(f"{PREFIX_CHECKPOINT_DIR}-[0-9]*"):
            with suppress(FileNotFoundError):  # Another group has removed it.
                if path.is_dir():
                    times[path] = path.stat().st_mtime_ns
        return sorted(times, key=times.__getitem__)

    def describe_checkpoint(self) -> dict[str, float]:
        """Return the metric and its value if the current step is the best one."""
        if self._state.best_global_step != self._state.global_step:
            return {}
        return {self._arguments.metric_for_best_model: float(self._state.best_metric)}

    def find_best(self) -> Path | None:
        """The job's state has the path that one group used, whose `output_dir` may differ."""
        if self._state.best_model_checkpoint is None:
            return None
        saved_path = Path(self._state.best_model_checkpoint)
        return next(filter(Path.exists, (self._path / saved_path.name, saved_path)), None)

    def adopt_best(self, writer: OutputWriter, last_step: int) -> None:
        """Take over a better checkpoint from an epilogue that no update has recorded."""
        writer.restore_paths(self._path)
        state = self._state
        is_better = operator.gt if self._arguments.greater_is_better else operator.lt
        for path, record in writer.read_records(self._list_checkpoints(), last_step).items():
            score = record.details.get(self._arguments.metric_for_best_model)
            if score is None or not (
                state.best_metric is None or is_better(score, state.best_metric)
            ):
                continue
            state.best_metric, state.best_global_step = score, record.step_index
            state.best_model_checkpoint = str(path)

    def rotate_checkpoints(self, writer: OutputWriter, *, keeps_newest: bool) -> None:
        """Remove those above `save_total_limit`: first abandoned ones, and then the oldest."""
        limit = self._arguments.save_total_limit or 0
        if limit <= 0:
            return
        paths = [p for p in self._list_checkpoints() if not writer.is_foreign(read_record(p))]
        records = writer.read_records(paths, writer.step_index)
        if any(map(writer.is_superseded, paths)):
            return
        paths = [*(path for path in paths if path not in records), *records]
        protected = {self.find_best(), *(paths[-1:] if keeps_newest else ())}
        removable = [path for path in paths if path not in protected]
        for path in removable[: max(0, len(paths) - limit)]:
            writer.remove_path(path, is_retained=path in records and bool(records[path].details))
