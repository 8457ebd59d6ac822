"""`main_process_first` for groups, each of which transformers takes for the only process.

Scripts call it before they create a Trainer, so the import of this package replaces the methods.
"""

import os
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from functools import wraps
from typing import Any

from accelerate import PartialState
from transformers import TrainingArguments

from epochfence.frameworks.preparation import get_preparation_lock
from epochfence.member.settings import load_settings
from epochfence.system.paths import parse_local_path


def _lock_preparation(owner: Any) -> AbstractContextManager[None]:
    is_arguments = isinstance(owner, TrainingArguments)
    if (owner.world_size if is_arguments else owner.num_processes) > 1:
        return nullcontext()  # The framework's own barrier applies.
    if os.environ.get("EPOCHFENCE_QUORUM") and os.environ.get("EPOCHFENCE_GROUP"):
        return get_preparation_lock(load_settings().data_directory.parents[1]).hold_lock()
    if is_arguments:  # The settings will be keywords of the Trainer.
        return get_preparation_lock(
            parse_local_path(owner.output_dir, "output_dir").absolute()
        ).hold_lock()
    return nullcontext()


def _wrap_method(method: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(method)
    @contextmanager
    def run_exclusively(owner: Any, *arguments: Any, **keywords: Any) -> Iterator[None]:
        with method(owner, *arguments, **keywords), _lock_preparation(owner):
            yield

    return run_exclusively


def install_preparation_locks() -> None:
    for owner_class, name in (
        (TrainingArguments, "main_process_first"),
        (PartialState, "main_process_first"),
        (PartialState, "local_main_process_first"),
    ):
        setattr(owner_class, name, _wrap_method(getattr(owner_class, name)))
