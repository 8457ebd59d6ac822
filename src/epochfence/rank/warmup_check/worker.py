"""Samples a rank's computations, serves the samples, and compares a warm-up with a member's."""

import logging
import threading
from collections import deque
from collections.abc import Callable, Mapping
from functools import partial

from msgspec.structs import replace

from epochfence.errors import ProgramRefusedError
from epochfence.protocol import rank_messages as ranks
from epochfence.protocol.member_settings import MemberSettings
from epochfence.protocol.records import Address, StepValue
from epochfence.protocol.service_messages import Warmup
from epochfence.rank.warmup_check import exchange, samples
from epochfence.rank.warmup_check.record import FILE_NAME, CheckRecord, read_record, write_record
from epochfence.rank.warmup_check.samples import ComputationInputs, RawSample, ResultSample
from epochfence.state.gradients import Gradients
from epochfence.system.program_sources import compute_program_digest
from epochfence.transport.credentials import Token

logger = logging.getLogger(__name__)
MAX_SAMPLE_COUNT = 512
"""A member keeps this many, since it goes on while a learner computes."""


class WarmupCheckWorker:
    """The training thread adds the samples, and commands run on the event loop."""

    def __init__(
        self,
        settings: MemberSettings,
        environment: Mapping[str, str],
        token: Token,
        get_head: Callable[[], StepValue | None],
        run_in_pool: Callable[[Callable[[], None]], object],
        send_reply: Callable[[ranks.RankReply], None],
    ) -> None:
        """Raises ProgramRefusedError if the check has refused this program before."""
        self._is_enabled, self._rank, self._token = settings.warmup_check, settings.rank, token
        self._get_head, self._run_in_pool, self._send_reply = get_head, run_in_pool, send_reply
        self._path = settings.data_directory / FILE_NAME
        self._record = CheckRecord("")
        if self._is_enabled:
            self._record = read_record(self._path, compute_program_digest(environment))
        if self._record.refusal:
            raise ProgramRefusedError(f"{self._record.refusal} (recorded in {self._path})")
        self._tensor_names: list[str] | None = None
        """The tensors that are sampled. The first computation selects them."""
        self._current = (0, RawSample())
        """The sample of the latest computation, with its request id."""
        self._history = deque[tuple[ranks.Compute, str, RawSample]](maxlen=MAX_SAMPLE_COUNT)
        """The finished computations, each with the checksum of the state that it read."""
        self._reference: ResultSample | None = None
        self._ignored_assignments = frozenset[str]()
        self._cancelled = threading.Event()
        self.accept_socket = exchange.SampleServer(self._answer_request).accept_socket

    def cancel_requests(self) -> None:
        """An admission or a close ends the check."""
        self._cancelled.set()

    # Sampling.

    def get_sample(self, command: ranks.Compute) -> RawSample:
        if self._current[0] != command.request_id:
            self._current = (command.request_id, RawSample())
        return self._current[1]

    def add_gradients(self, gradients: Gradients, command: ranks.Compute) -> None:
        if self._is_enabled:
            self.get_sample(command).add_gradients(gradients, self._tensor_names)

    def finish_sample(self, gradients: Gradients, command: ranks.Compute) -> None:
        if not self._is_enabled:
            return
        self.add_gradients(gradients, command)
        sample, head = self.get_sample(command), self._get_head()
        checksum = ""
        if head and head.step == command.step - 1 and not command.is_warmup:
            checksum = head.checksums[self._rank]
        if self._tensor_names is None:
            self._tensor_names = sample.select_tensors()
            if command.step == 1 and checksum:
                self._set_first_sample(sample.encode_sample(_describe_inputs(command, checksum)))
        self._history.append((command, checksum, sample))
        if command.is_calibration:
            self._finish_calibration(command, sample)

    def _set_first_sample(self, sample: ResultSample | None) -> None:
        if sample != self._record.first_sample:
            self._record = replace(self._record, first_sample=sample)
            self._run_in_pool(lambda: write_record(self._path, self._record))

    def _answer_request(self, request: exchange.SampleRequest) -> exchange.SampleResponse:
        record, inputs, head = self._record, request.inputs, self._get_head()
        if record.first_sample is None or request.program_digest != record.program_digest:
            return exchange.SampleResponse()
        if inputs is None:
            return exchange.SampleResponse(record.first_sample)
        for command, checksum, sample in reversed(self._history.copy()):
            if command.step == inputs.step and _describe_inputs(command, checksum) == inputs:
                return exchange.SampleResponse(sample.encode_sample(inputs))
        return exchange.SampleResponse(is_pending=head is not None and head.step < inputs.step)

    # A learner's commands.

    def _fetch_sample(
        self, source: Address, inputs: ComputationInputs | None
    ) -> ResultSample | None:
        request = exchange.SampleRequest(self._record.program_digest, inputs)
        return exchange.fetch_sample(source, self._token, request, self._cancelled)

    def plan_calibration(self, command: ranks.PlanCalibration, initial_checksum: str) -> None:
        def fetch_reference() -> None:
            reference = self._reference = self._fetch_sample(command.source, None)
            warmup = None
            if reference is None:
                _log_skipped_check("the member has no sample of this program and environment")
            elif (inputs := reference.inputs).state_checksum != initial_checksum:
                _log_skipped_check("the initial state of this process is not the job's step 0")
            else:
                counts = inputs.contributor_count, inputs.consumed_batch_count
                warmup = Warmup(*counts, inputs.batch_index)
            self._send_reply(ranks.CalibrationPlanned(command.request_id, warmup))

        _start_thread(fetch_reference)

    def _finish_calibration(self, command: ranks.Compute, sample: RawSample) -> None:
        reference = self._reference
        assert reference is not None
        own = sample.encode_sample(reference.inputs)
        self._ignored_assignments = samples.find_unreproduced_assignments(own, reference)
        if not (is_reproduced := own.tensors == reference.tensors):
            _log_skipped_check("two new processes have computed different gradients in step 1")
        self._set_first_sample(reference if is_reproduced else None)
        self._send_reply(ranks.WarmupCompared(command.request_id, () if is_reproduced else None))

    def compare_warmup(self, command: ranks.CompareWarmup) -> None:
        computation, _, sample = self._history[-1]
        own = sample.encode_sample(_describe_inputs(computation, command.state_checksum))
        _start_thread(partial(self._compare_sample, command, own))

    def _compare_sample(self, command: ranks.CompareWarmup, own: ResultSample) -> None:
        differences = None
        if reference := self._fetch_sample(command.source, own.inputs):
            differences = samples.describe_differences(own, reference, self._ignored_assignments)
            outcome = f"differs in {', '.join(differences)}" if differences else "matches"
            logger.info("warm-up check: step %d %s", own.inputs.step, outcome)
        self._send_reply(ranks.WarmupCompared(command.request_id, differences))

    def record_refusal(self, reason: str) -> None:
        self._record = replace(self._record, refusal=reason)
        write_record(self._path, self._record)


def _describe_inputs(command: ranks.Compute, state_checksum: str) -> ComputationInputs:
    counts = command.contributor_count, command.consumed_batch_count
    return ComputationInputs(state_checksum, command.step, command.batch_index, *counts)


def _start_thread(function: Callable[[], None]) -> None:
    threading.Thread(target=function, name="epochfence-samples", daemon=True).start()


def _log_skipped_check(reason: str) -> None:
    logger.info("warm-up check: skipped, since %s", reason)
