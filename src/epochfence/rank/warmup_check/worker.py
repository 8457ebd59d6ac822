"""Samples a rank's computations, serves the samples, and compares a warm-up with a member's."""

import logging
import threading
from collections import deque
from collections.abc import Callable, Mapping
from functools import partial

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
        self._has_partial_warmups = settings.has_partial_warmups
        self._path, self._write_lock = settings.data_directory / FILE_NAME, threading.Lock()
        self._record, self._program_digest = CheckRecord(), ""
        if self._is_enabled:
            self._record = read_record(self._path)
            self._program_digest = compute_program_digest(environment)
        if self._record.refusal and self._record.program_digest == self._program_digest:
            raise ProgramRefusedError(f"{self._record.refusal} (recorded in {self._path})")
        self._tensor_names: list[str] | None = None
        """The tensors that are sampled. The first computation selects them."""
        self._current = (0, RawSample())
        """The sample of the latest computation, with its request id."""
        self._history = deque[tuple[ranks.Compute, str, RawSample]](maxlen=MAX_SAMPLE_COUNT)
        """The finished computations, each with the checksum of the state that it read."""
        self._reference: ResultSample | None = None
        """Another process's sample of step 1."""
        self._calibrations: list[ResultSample] = []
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

    def add_first_batch(self, gradients: Gradients, command: ranks.Compute) -> None:
        """A warm-up computes one batch, so it is compared with the first one of a list."""
        self.add_gradients(gradients, command)
        self.get_sample(command).is_complete = True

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
        record = CheckRecord(self._program_digest, sample)
        if record != self._record and not self._record.is_calibration_unsafe:
            self._record = record
            self._run_in_pool(self._write_record)

    def _write_record(self) -> None:
        with self._write_lock:
            write_record(self._path, self._record)

    def disable_calibration(self) -> None:
        """Keep later processes of this rank from repeating step 1."""
        if self._is_enabled and not self._record.is_calibration_unsafe:
            self._record = CheckRecord(self._program_digest, is_calibration_unsafe=True)
            self._write_record()

    def _answer_request(self, request: exchange.SampleRequest) -> exchange.SampleResponse:
        record, inputs, head = self._record, request.inputs, self._get_head()
        is_same_program = request.program_digest == record.program_digest == self._program_digest
        if record.first_sample is None or not is_same_program:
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
        request = exchange.SampleRequest(self._program_digest, inputs)
        return exchange.fetch_sample(source, self._token, request, self._cancelled)

    def plan_calibration(self, command: ranks.PlanCalibration, initial_checksum: str) -> None:
        def fetch_reference() -> None:
            fetched = self._fetch_sample(command.source, None) if command.source else None
            reference = self._reference = fetched or self._record.first_sample
            warmup = None
            if self._record.is_calibration_unsafe:
                _log_skipped_check("the program reads the saved state in step 1")
            elif reference is None:
                _log_skipped_check("neither a member nor this rank's disk has a sample of step 1")
            elif (inputs := reference.inputs).state_checksum != initial_checksum:
                _log_skipped_check("the initial state of this process is not the job's step 0")
            else:
                counts = inputs.contributor_count, inputs.consumed_batch_count
                warmup = Warmup(*counts, inputs.batch_index, None, inputs.fixed_batch_count)
            is_comparable = fetched is not None and not self._has_partial_warmups
            self._send_reply(ranks.CalibrationPlanned(command.request_id, warmup, is_comparable))

        _start_thread(fetch_reference)

    def _finish_calibration(self, command: ranks.Compute, sample: RawSample) -> None:
        reference = self._reference
        assert reference is not None
        own = sample.encode_sample(reference.inputs)
        differences: tuple[str, ...] | None = ()
        if self._calibrations:
            comparisons = [self._describe_differences(own, each) for each in self._calibrations]
            differences = comparisons[-1] if all(comparisons) else ()
        elif own.tensors == reference.tensors:
            self._ignored_assignments = samples.find_unreproduced_assignments(own, reference)
            self._set_first_sample(own)
        else:
            _log_skipped_check("two new processes have computed different gradients in step 1")
            differences = None
            # A member's sample may differ only by its group, which leaves this rank's own valid.
            if reference == self._record.first_sample:
                self._set_first_sample(None)
        self._calibrations.append(own)
        self._send_reply(ranks.WarmupCompared(command.request_id, differences))

    def _describe_differences(self, own: ResultSample, other: ResultSample) -> tuple[str, ...]:
        return samples.describe_differences(own, other, self._ignored_assignments)

    def compare_warmup(self, command: ranks.CompareWarmup) -> None:
        previous, own = (
            sample.encode_sample(_describe_inputs(computation, command.state_checksum))
            for computation, _, sample in (self._history[-2], self._history[-1])
        )
        if previous.inputs == own.inputs and self._describe_differences(own, previous):
            _log_skipped_check(f"this process does not reproduce its own step {own.inputs.step}")
            self._send_reply(ranks.WarmupCompared(command.request_id, None))
        else:
            _start_thread(partial(self._compare_sample, command, own))

    def _compare_sample(self, command: ranks.CompareWarmup, own: ResultSample) -> None:
        differences = None
        if reference := self._fetch_sample(command.source, own.inputs):
            differences = self._describe_differences(own, reference)
            outcome = f"differs in {', '.join(differences)}" if differences else "matches"
            logger.info("warm-up check: step %d %s", own.inputs.step, outcome)
        self._send_reply(ranks.WarmupCompared(command.request_id, differences))

    def record_refusal(self, reason: str) -> None:
        self._record = CheckRecord(self._program_digest, self._record.first_sample, reason)
        self._write_record()


def _describe_inputs(command: ranks.Compute, state_checksum: str) -> ComputationInputs:
    counts = command.contributor_count, command.consumed_batch_count, command.fixed_batch_count
    return ComputationInputs(state_checksum, command.step, command.batch_index, *counts)


def _start_thread(function: Callable[[], None]) -> None:
    threading.Thread(target=function, name="epochfence-samples", daemon=True).start()


def _log_skipped_check(reason: str) -> None:
    logger.info("warm-up check: skipped, since %s", reason)
