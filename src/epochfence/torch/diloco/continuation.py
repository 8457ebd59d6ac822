"""Decides whether a process continues from the local file, and in which loop of the program.

A new process repeats the code between the loops. That code must change the loaded state only if it
follows the loop in which the earlier process has captured the state.
"""

from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

from torch import nn

from epochfence.protocol.records import NO_STEP
from epochfence.torch.diloco.local_file import LocalFile
from epochfence.torch.diloco.local_state import LocalState
from epochfence.torch.diloco.ranks import reduce_maxima
from epochfence.torch.model.parameters import ModelParameters
from epochfence.torch.replica import Replica

LOAD_TIMEOUT_SECONDS = 600.0
_ended_loop_counts = WeakKeyDictionary[nn.Module, int]()
"""By model, since a program may create several DiLoCo objects for it."""


class StepOrigin(NamedTuple):
    job_id: str | None
    checksum: str


class Continuation:
    def __init__(
        self, replica: Replica, parameters: ModelParameters, local: LocalState, file: LocalFile
    ) -> None:
        self._replica, self._parameters, self._local, self._file = replica, parameters, local, file
        self._first_loop_index = _ended_loop_counts.get(parameters.model, 0)
        self._loop_index = self._first_loop_index
        """That of the loop which has begun last."""
        self._origin: StepOrigin | None = None
        """That of the last saved step, if this process has computed it and not written it yet."""
        self._content: dict[str, Any] | None = None
        self._has_read_file = self._is_decided = False

    def begin_loop(self) -> None:
        self._loop_index = _ended_loop_counts.get(self._parameters.model, 0)

    def end_loop(self) -> None:
        """A new process does not repeat the loops that have retried after an error."""
        _ended_loop_counts[self._parameters.model] = self._loop_index + 1

    def commit_step(self, origin: StepOrigin) -> None:
        if self._origin is None:  # After a crash, its content could be of any age.
            self._file.delete_file()
        self._origin, self._content, self._is_decided = origin, None, True

    def _describe_identity(self) -> str:
        settings, stage = self._replica.settings, self._replica._core._stage
        return repr((stage, settings.group, settings.rank, self._local.describe_layout()))

    def write_file(self) -> None:
        origin, self._origin = self._origin, None
        if origin and self._local.saved_step != NO_STEP:
            header = {"identity": self._describe_identity(), "loop_index": self._loop_index}
            header |= origin._asdict()
            self._local.write_content(lambda content: self._file.write_content(content | header))

    def _is_usable(self, content: dict[str, Any], saved_index: int) -> bool:
        """A move changes the job's id, but not the checksum of its saved step."""
        checksum = self._replica._core._executor.shard.position[1]
        return content["identity"] == self._describe_identity() and (
            (content["step"], content["checksum"]) == (saved_index, checksum)
            or (content["job_id"] == self._replica.job_id and content["step"] <= saved_index)
        )

    def load_file(self, saved_index: int, *, is_required: bool) -> None:
        """Load the file in its own loop, or at the latest if `is_required`. It is a collective.

        If the program breaks from an earlier loop without a saved step, the file is loaded again.
        `saved_index` is the job's step. All ranks must have stored the same step.
        """
        if self._is_decided:
            return
        with self._replica.extend_deadline(LOAD_TIMEOUT_SECONDS):
            if not self._has_read_file:
                self._content, self._has_read_file = self._file.read_content(), True
            content, index = self._content, NO_STEP
            loop_index = content["loop_index"] if content else 0
            is_due = is_required or loop_index <= self._loop_index
            if content and is_due and self._is_usable(content, saved_index):
                index = content["step"]
            values = [loop_index, index, -index]
            loop_index, *bounds = reduce_maxima(values, self._parameters.device)
            is_passed = loop_index < self._first_loop_index
            if content and index != NO_STEP and not sum(bounds):
                # After an earlier DiLoCo of this process, the optimizers are up to date.
                (self._local.load_weights if is_passed else self._local.load_content)(content)
            elif not is_required:
                return
            elif content and index == NO_STEP and not is_passed:
                self._file.report_unused(
                    "it is of another job, rollback, stage, rank or inner_optimizer"
                )
        # The optimizers may share the content's tensors, so another load reads the file again.
        self._content, self._has_read_file = None, False
        self._is_decided = loop_index <= self._loop_index
