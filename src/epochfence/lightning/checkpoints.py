"""Keeps a ModelCheckpoint consistent with the job's state and with the files that groups wrote."""

import logging
import math
import os
from pathlib import Path
from typing import Any

import torch
from lightning.pytorch.callbacks import ModelCheckpoint

from epochfence.frameworks.output import OutputWriter, read_record
from epochfence.frameworks.work_directory import WORK_DIRECTORY_NAME

logger = logging.getLogger(__name__)
MAX_SAVED_SCORE_COUNT = 32
"""A longer `best_k_models` does not fit into the state, and is read from the files' records."""
_UNLOADED_ATTRIBUTES = ("current_score", "_defer_save_until_validation", "_last_checkpoint_saved")


def list_callbacks(trainer: Any) -> list[ModelCheckpoint]:
    return [callback for callback in trainer.callbacks if isinstance(callback, ModelCheckpoint)]


def list_paths(callback: ModelCheckpoint) -> set[str]:
    return {callback.best_model_path, *callback.best_k_models}


def get_state(callback: ModelCheckpoint) -> dict[str, Any]:
    state = callback.state_dict() | {name: getattr(callback, name) for name in _UNLOADED_ATTRIBUTES}
    state.pop("dirpath", None)
    if not 0 <= callback.save_top_k <= MAX_SAVED_SCORE_COUNT:
        state.pop("best_k_models", None)
    return state


def load_state(callback: ModelCheckpoint, state: dict[str, Any]) -> None:
    # It would discard the scores of another dirpath, such as one with a process's start time.
    callback.load_state_dict(state | {"dirpath": callback.dirpath})
    vars(callback).update({name: state[name] for name in _UNLOADED_ATTRIBUTES if name in state})


def describe_checkpoint(trainer: Any, filepath: str) -> dict[str, Any]:
    """Return what `filepath` is to each callback that refers to it."""
    details = {}
    for callback in list_callbacks(trainer):
        score = callback.best_k_models.get(filepath)
        attributes = [
            name
            for name in ("best_model_path", "last_model_path")
            if getattr(callback, name) == filepath
        ]
        if score is not None or attributes:
            value = None if score is None else score.item()
            details[callback.state_key] = {"score": value, "attributes": attributes}
    return details


def remove_checkpoint(trainer: Any, path: Path, writer: OutputWriter) -> None:
    record = read_record(path)
    entries = record.details.values() if record and not record.is_removed else ()
    was_best = any(e["score"] is not None and "best_model_path" in e["attributes"] for e in entries)
    # With a "/" in `filename`, no later removal may visit the file's own directory.
    directories = (Path(each.dirpath) for each in list_callbacks(trainer) if each.dirpath)
    root = next((each for each in directories if each in path.parents), None)
    writer.remove_path(path, is_retained=was_best, root=root)


def _list_files(directory: str, writer: OutputWriter, *, is_recursive: bool) -> dict[Path, str]:
    """Return each file's path as ModelCheckpoint spells it, after undoing abandoned removals."""
    paths: dict[Path, str] = {}
    for parent, subdirectories, _ in os.walk(directory):
        if WORK_DIRECTORY_NAME in subdirectories:
            subdirectories.remove(WORK_DIRECTORY_NAME)
            writer.restore_paths(Path(parent))
            paths |= {Path(parent, n): os.path.join(parent, n) for n in os.listdir(parent)}
        if not is_recursive:
            break
    return paths


def adopt_checkpoints(callback: ModelCheckpoint, writer: OutputWriter, last_step: int) -> None:
    """Add the checkpoints of epilogues that no update has recorded, such as a run's last one."""
    directory, scores = str(callback.dirpath), dict(callback.best_k_models)
    if callback.best_model_score is not None:
        scores.setdefault(callback.best_model_path, callback.best_model_score)
    names = _list_files(directory, writer, is_recursive="/" in (callback.filename or ""))
    sign = 1 if callback.mode == "min" else -1
    for name in [name for name in scores if writer.is_overwritten(Path(name))]:
        logger.warning("dropping the score of %s: an abandoned step or another job wrote it", name)
        del scores[name]
        callback.best_model_path = callback.kth_best_model_path = ""
        callback.best_k_models, callback.best_model_score = {}, None
        callback.kth_value = torch.tensor(sign * math.inf)
    for path, record in writer.read_records(names, last_step).items():
        if (entry := record.details.get(callback.state_key)) is None:
            continue
        name = names[path]
        if entry["score"] is None:
            vars(callback).update(dict.fromkeys(entry["attributes"], name))
            continue
        if name not in scores:  # The job's state may name the copy in another group's dirpath.
            suffix = os.sep + os.path.relpath(name, directory)
            scores = {name if n.endswith(suffix) else n: score for n, score in scores.items()}
        if name not in scores or scores[name].item() != entry["score"]:
            scores[name] = torch.tensor(entry["score"])
    if not scores or callback.save_top_k == 0:
        return
    ranking = sorted(scores, key=lambda n: (sign * scores[n].item(), not os.path.exists(n)))
    kept = set(ranking[: callback.save_top_k] if callback.save_top_k > 0 else ranking)
    scores = callback.best_k_models = {n: score for n, score in scores.items() if n in kept}
    callback.best_model_path, callback.best_model_score = ranking[0], scores[ranking[0]]
    if len(scores) >= callback.save_top_k:
        callback.kth_best_model_path = max(scores, key=lambda n: sign * scores[n].item())
        callback.kth_value = scores[callback.kth_best_model_path]
