"""A member's part of `epochfence verify`."""

import os
import threading
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from pathlib import Path

import msgspec
import numpy as np

from epochfence.member.state_handover import is_exempt_array
from epochfence.protocol.member_settings import MemberSettings
from epochfence.protocol.steps import SavedStep
from epochfence.protocol.verification import PLAN_VARIABLE, TracedStep, TracePlan, format_trace_name
from epochfence.state.backend import State
from epochfence.state.layout import Layout


class StepTracer:
    def __init__(self, plan: TracePlan, settings: MemberSettings, state: State) -> None:
        self._plan, self._settings, self._state = plan, settings, state
        self._layout: Layout | None = None
        self._initial_state_path = Path(plan.initial_state_directory, f"rank-{settings.rank}")
        self.expanded_tensors: dict[str, Callable[[], dict[str, str]]] = {}
        """The trace has the entries that each function returns instead of that tensor's digest."""

    def _get_trace_path(self, step: int) -> Path:
        name = format_trace_name(step, self._settings.group, self._settings.rank)
        return Path(self._plan.trace_directory, name)

    def load_initial_state(self) -> None:
        """Call this before joining. Only a new job's first Replica gets the stored step 0."""
        self._layout = layout = Layout(self._state)  # An open Replica's arrays are read-only.
        if not self._plan.loads_initial_state or self._get_trace_path(0).exists():
            return
        content = np.fromfile(self._initial_state_path, np.uint8)
        if content.size == layout.byte_count:  # Otherwise the comparison reports step 0.
            layout.copy_bytes(content.data, to_flat=False)

    def record_initial_step(self) -> None:
        """Call this before step 1 is computed, since no callback announces step 0."""
        self.record_step(SavedStep(0, 0, "", {}), nullcontext())

    def record_step(self, saved: SavedStep, extension: AbstractContextManager[object]) -> None:
        """Call this while the state equals `saved`. At the last step, it blocks in `extension`."""
        layout = self._layout
        assert layout is not None
        if saved.index == self._settings.group == 0 and not self._initial_state_path.exists():
            content = np.empty(layout.byte_count, np.uint8)
            layout.copy_bytes(content.data, to_flat=True)
            content.tofile(self._initial_state_path)
        path = self._get_trace_path(saved.index)
        digests = layout.compute_tensor_digests()
        for name, array in self._state.items():
            if is_exempt_array(array):  # A resumed stream may encode an equal position otherwise.
                del digests[name]
        for name, describe_entries in self.expanded_tensors.items():
            del digests[name]
            digests |= describe_entries()
        traced = TracedStep(saved.batch_indexes, digests)
        path.with_suffix(".tmp").write_bytes(msgspec.json.encode(traced))
        path.with_suffix(".tmp").rename(path)
        if saved.index >= self._plan.last_step:
            with extension:
                threading.Event().wait()  # The launcher's exit kills this process.


def create_step_tracer(settings: MemberSettings, state: State) -> StepTracer | None:
    """Return None unless `epochfence verify` has started this process."""
    if not (text := os.environ.get(PLAN_VARIABLE)):
        return None
    return StepTracer(msgspec.json.decode(text, type=TracePlan), settings, state)
