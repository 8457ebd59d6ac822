"""Samples a rank's computations, serves the samples, and compares them."""

import logging
import threading
from collections import deque
from collections.abc import Callable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from epochfence.errors import ProgramRefusedError
from epochfence.protocol import rank_messages as ranks
from epochfence.protocol.member_settings import MemberSettings
from epochfence.protocol.rank_messages import CheckOutcome
from epochfence.protocol.records import Address, StepValue
from epochfence.rank.warmup_check import exchange, samples
from epochfence.rank.warmup_check.exchange import SampleRequest, SampleResponse
from epochfence.rank.warmup_check.record import FILE_NAME, CheckRecord, read_record, write_record
from epochfence.rank.warmup_check.samples import ComputationInputs, RawSample, ResultSample
from epochfence.state.gradients import Gradients
from epochfence.system.program_sources import compute_program_digest
from epochfence.transport.credentials import Token

logger = logging.getLogger(__name__)
MAX_SAMPLE_COUNT = 512
"""A member keeps this many, since it goes on while a learner computes."""
MIN_WAIT_SECONDS = 10.0
WAITED_COMPUTATION_COUNT = 10
"""A request waits for a pending sample for MIN_WAIT_SECONDS and this many own computations."""
PROBE_INTERVAL_STEPS = 4
"""A probe runs within two steps of its request, which is repeated only after this many."""


class _Computation(NamedTuple):
    command: ranks.Compute
    state_checksum: str
    sample: RawSample

    @property
    def inputs(self) -> ComputationInputs:
        command = self.command
        counts = command.contributor_count, command.consumed_batch_count, command.fixed_batch_count
        return ComputationInputs(self.state_checksum, command.step, command.batch_index, *counts)

    def encode_sample(self) -> ResultSample:
        return self.sample.encode_sample(self.inputs)


class WarmupCheckWorker:
    """The training thread adds the samples, and commands run on the event loop."""

    def __init__(
        self,
        settings: MemberSettings,
        environment: Mapping[str, str],
        token: Token,
        get_head: Callable[[], StepValue | None],
        send_reply: Callable[[ranks.RankReply], None],
    ) -> None:
        """Raises ProgramRefusedError if the check has refused this program before."""
        self.is_enabled, self._rank, self._token = settings.warmup_check, settings.rank, token
        self._get_head, self._send_reply = get_head, send_reply
        self._has_partial_warmups = settings.has_partial_warmups
        self._path, self._program_digest = settings.data_directory / FILE_NAME, ""
        self._record_lock, self._do_members_differ = threading.Lock(), False
        self.has_matching_warmups = False
        self.stored_repetition: tuple[int, int, int] | None = None
        if self.is_enabled:
            self._program_digest = compute_program_digest(environment)
            record = read_record(self._path)
            if record.program_digest == self._program_digest:
                if record.refusal:
                    raise ProgramRefusedError(f"{record.refusal} (recorded in {self._path})")
                self._do_members_differ = record.do_members_differ
                self.has_matching_warmups = record.has_matching_warmups and not record.is_noisy
                if record.first_repetition:
                    old = record.first_repetition.inputs
                    self.stored_repetition = old.step, old.batch_index, old.contributor_count
        self._tensor_names: list[str] | None = None
        """The tensors that are sampled. The first computation selects them."""
        self._current = (0, RawSample())
        """The sample of the latest computation, with its request id."""
        self._history = deque[_Computation](maxlen=MAX_SAMPLE_COUNT)
        self._repetitions: list[ResultSample] = []
        """The results of the latest consecutive repetitions of one warm-up."""
        self._compute_seconds = 0.0
        self._next_probe_step = 0
        self._cancelled = threading.Event()
        self.accept_socket = exchange.SampleServer(self._answer_request).accept_socket

    def cancel_requests(self) -> None:
        """An admission or a close ends the requests that have been started."""
        self._cancelled.set()
        self._cancelled = threading.Event()

    # Sampling.

    def get_sample(self, command: ranks.Compute) -> RawSample:
        if self._current[0] != command.request_id:
            self._current = (command.request_id, RawSample())
        return self._current[1]

    def add_gradients(self, gradients: Gradients, command: ranks.Compute) -> None:
        if self.is_enabled:
            self.get_sample(command).add_gradients(gradients, self._tensor_names)

    def add_first_batch(self, gradients: Gradients, command: ranks.Compute) -> None:
        """A warm-up computes one batch, so it is compared with the first one of a list."""
        self.add_gradients(gradients, command)
        self.get_sample(command).is_complete = True

    def finish_sample(self, gradients: Gradients, command: ranks.Compute, seconds: float) -> None:
        if not self.is_enabled:
            return
        self.add_gradients(gradients, command)
        sample, head, self._compute_seconds = self.get_sample(command), self._get_head(), seconds
        checksum = ""
        if head and head.step == command.step - 1 and (command.is_check or not command.is_warmup):
            checksum = head.checksums[self._rank]
        if self._tensor_names is None:
            self._tensor_names = sample.select_tensors()
        self._history.append(_Computation(command, checksum, sample))
        if command.is_repetition or (command.is_check and command.probed_group is None):
            self._finish_repetition(self._history[-1])
        elif not command.is_warmup and self._follows_repetition():
            self._compare_step(self._history[-1].encode_sample())

    def _follows_repetition(self) -> bool:
        previous = self._history[-2].command if len(self._history) > 1 else None
        return previous is not None and (previous.is_check or previous.is_repetition)

    def _compare_step(self, own: ResultSample) -> None:
        """A new job repeats the inputs of its first step, which shows whether the two match."""
        if self._repetitions and self._repetitions[-1].inputs == own.inputs:
            self._record_match(not samples.describe_differences(self._repetitions[-1], own))

    def _record_match(self, is_match: bool) -> None:
        if is_match != self.has_matching_warmups and not self._has_partial_warmups:
            self.has_matching_warmups = is_match
            self._update_record(has_matching_warmups=is_match)

    def _finish_repetition(self, computation: _Computation) -> None:
        own = computation.encode_sample()
        if computation.command.is_repetition:
            self._compare_step(own)
        earlier = self._repetitions if self._follows_repetition() else []
        self._repetitions = [*(sample for sample in earlier if sample.inputs == own.inputs), own]
        outcome, differences = samples.classify_repetitions(self._repetitions)
        self._send_reply(ranks.WarmupCompared(computation.command.request_id, outcome, differences))

    # Serving samples.

    def _answer_request(self, request: SampleRequest) -> SampleResponse:
        head = self._get_head()
        if head is None or request.program_digest != self._program_digest:
            return SampleResponse()
        if request.do_members_differ:
            self._store_member_difference()
        history = self._history.copy()
        if request.inputs is None:
            if request.probed_group is None:
                return SampleResponse(do_members_differ=self._do_members_differ)
            for entry in reversed(history):
                is_probe = entry.command.probed_group == request.probed_group
                if is_probe and entry.command.step > request.probe_after_step:
                    return SampleResponse(entry.encode_sample())
            if self._rank == 0 and head.step >= self._next_probe_step:
                self._next_probe_step = head.step + PROBE_INTERVAL_STEPS
                self._send_reply(ranks.ProbeRequested(request.probed_group))
            return SampleResponse(is_pending=True)
        inputs = request.inputs
        for entry in reversed(history):
            if (
                entry.command.step == inputs.step
                and not entry.command.is_check
                and entry.inputs == inputs
            ):
                return SampleResponse(entry.encode_sample())
        return SampleResponse(is_pending=head.step < inputs.step)

    # The leader's commands.

    def compare_repetition(self, command: ranks.CompareRepetition) -> None:
        """Two new processes that agree on their first result are deterministic."""
        record, own, digest = read_record(self._path), self._repetitions[0], self._program_digest
        stored, outcome = record.first_repetition, CheckOutcome.INCOMPLETE
        is_new = len(self._history) == len(self._repetitions)
        is_comparable = is_new and stored is not None and stored.inputs == own.inputs
        if is_new and not is_comparable:  # Every rank's next process repeats these inputs.
            self._update_record(first_repetition=own)
        if samples.classify_repetitions(self._repetitions)[0] is CheckOutcome.EQUAL:
            outcome = CheckOutcome.EQUAL  # The ranks whose results vary decide.
        elif record.is_noisy and record.program_digest == digest:
            outcome = CheckOutcome.DIFFERENT
        elif is_comparable and stored == own:
            outcome = CheckOutcome.EQUAL
        elif is_comparable:
            outcome = CheckOutcome.DIFFERENT
            self._update_record(is_noisy=True)
        self._send_reply(ranks.WarmupCompared(command.request_id, outcome))

    def compare_samples(self, command: ranks.CompareWarmup | ranks.CompareMembers) -> None:
        cancelled, digest = self._cancelled, self._program_digest
        timeout = MIN_WAIT_SECONDS + WAITED_COMPUTATION_COUNT * self._compute_seconds
        latest = self._history[-1]

        def fetch_sample(source: Address, request: SampleRequest) -> ResultSample | None:
            return exchange.fetch_response(source, self._token, request, cancelled, timeout).sample

        def fetch_pair() -> tuple[ResultSample | None, ResultSample | None]:
            if isinstance(command, ranks.CompareMembers):
                self._exchange_member_difference((command.source, command.prober))
            is_partial = self._has_partial_warmups and isinstance(command, ranks.CompareWarmup)
            if is_partial or self._do_members_differ:
                return None, None
            first: ResultSample | None
            if isinstance(command, ranks.CompareWarmup):
                first = latest._replace(state_checksum=command.state_checksum).encode_sample()
            else:
                request = SampleRequest(digest, None, command.group, command.after_step)
                first = fetch_sample(command.prober, request)
            return first, first and fetch_sample(
                command.source, SampleRequest(digest, first.inputs)
            )

        def report_comparison() -> None:
            first, second = fetch_pair()
            outcome, differences = CheckOutcome.UNAVAILABLE, tuple[str, ...]()
            if first and second:
                differences = samples.describe_differences(first, second)
                # Only identical results rule out noise near the tolerance.
                is_exact = not isinstance(command, ranks.CompareWarmup)
                is_equal = first == second if is_exact else not differences
                outcome = CheckOutcome.EQUAL if is_equal else CheckOutcome.DIFFERENT
            if isinstance(command, ranks.CompareWarmup) and outcome is CheckOutcome.EQUAL:
                self._record_match(True)
            details = "".join(f", {difference}" for difference in differences)
            name = type(command).__name__
            logger.info("warm-up check: %s is %s%s", name, outcome.name.lower(), details)
            self._send_reply(ranks.WarmupCompared(command.request_id, outcome, differences))

        threading.Thread(target=report_comparison, name="epochfence-samples", daemon=True).start()

    def record_member_difference(self, command: ranks.RecordMemberDifference) -> None:
        def share_difference() -> None:
            self._store_member_difference()
            self._exchange_member_difference(command.members)

        threading.Thread(target=share_difference, name="epochfence-samples", daemon=True).start()

    def _exchange_member_difference(self, members: tuple[Address, ...]) -> None:
        for member in members:
            request = SampleRequest(self._program_digest, None, None, 0, self._do_members_differ)
            response = exchange.fetch_response(member, self._token, request, threading.Event(), 0)
            if response.do_members_differ:
                self._store_member_difference()

    def _store_member_difference(self) -> None:
        if not self._do_members_differ:
            self._do_members_differ = True
            self._update_record(do_members_differ=True)

    def record_refusal(self, reason: str) -> None:
        self._update_record(refusal=reason)

    def _update_record(self, **fields: object) -> None:
        with self._record_lock:
            record = read_record(self._path)
            if record.program_digest != self._program_digest:
                record = CheckRecord(self._program_digest)
            write_record(self._path, replace(record, **fields))
