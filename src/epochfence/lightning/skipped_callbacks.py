"""The callbacks that a warm-up must not call, since no `load_state_dict` removes their entries."""

import json
import logging
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from lightning.pytorch import Callback

from epochfence.system.program_sources import compute_program_digest

logger = logging.getLogger(__name__)
FILE_NAME = "skipped-callbacks.json"
FORMAT_VERSION = 1
_STEP_HOOKS = tuple(
    name for name in vars(Callback) if name.startswith(("on_train_", "on_before_", "on_after_"))
)


def _ignore_call(*_: object, **__: object) -> None:
    pass


class SkippedCallbacks:
    """A process records them for its restart. Losing the file costs one more restart."""

    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / FILE_NAME
        self._header = {"format": FORMAT_VERSION, "program": compute_program_digest({})}
        self._state_keys: list[str] = []
        try:
            header, state_keys = json.loads(self._path.read_bytes())
        except (OSError, ValueError, TypeError):
            return
        if header == self._header:
            self._state_keys = state_keys

    @property
    def is_empty(self) -> bool:
        return not self._state_keys

    def add_callback(self, state_key: str) -> None:
        self._state_keys = sorted({*self._state_keys, state_key})
        try:
            self._path.touch(0o600)
            self._path.write_text(json.dumps([self._header, self._state_keys]))
        except OSError as error:
            logger.warning("cannot write %s, so a restart may fail too: %s", self._path, error)

    @contextmanager
    def suspend_hooks(self, callbacks: Iterable[Any]) -> Iterator[None]:
        with ExitStack() as overrides:
            for attributes in (vars(c) for c in callbacks if c.state_key in self._state_keys):
                own_hooks = {name: attributes[name] for name in _STEP_HOOKS if name in attributes}
                overrides.callback(attributes.update, own_hooks)
                for name in _STEP_HOOKS:
                    attributes[name] = _ignore_call
                    overrides.callback(attributes.pop, name)
            yield
