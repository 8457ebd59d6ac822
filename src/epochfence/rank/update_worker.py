"""Holds a rank's gradient, and obtains each update by an all-reduce or a download."""

import logging
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from functools import partial

import numpy as np

from epochfence.collective import CollectiveError
from epochfence.collective.reducer import Reducer
from epochfence.collective.reduction import InputProgress, ResultSpan, Segment
from epochfence.healing import Healer
from epochfence.healing.catalog import Catalog
from epochfence.protocol.rank_messages import Compute, EnterEpoch
from epochfence.protocol.records import MIN_RESUMABLE_BYTES
from epochfence.rank import effects as work
from epochfence.rank.outliers import MOMENT_COUNT, find_outlier
from epochfence.rank.row_reduction import ROW_PHASE, RowReduction
from epochfence.rank.seal import seal_reduced_update
from epochfence.rank.submission import GradientProgress, Submission
from epochfence.rank.threads import RankThreads
from epochfence.repair.download import ResultDownload
from epochfence.repair.server import AttemptKey, Results, ResultServer
from epochfence.state.encodings import FLOAT64_ENCODING
from epochfence.state.gradients import GradientBuffer, Gradients
from epochfence.state.manifest import Manifest, UpdateLink
from epochfence.state.memory import Array
from epochfence.state.sparse_buffer import BITMAP_ENCODING
from epochfence.state.update import Update
from epochfence.transport.credentials import Token

logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class HeldUpdate:
    update: Update
    received_spans: Sequence[ResultSpan] | None
    """None for a downloaded update, which is already sealed."""

    def get_link(self, own_link: UpdateLink) -> UpdateLink:
        return self.update.link if self.received_spans is None else own_link

    def seal_update(self, link: UpdateLink) -> bool:
        """Return whether the bytes, after the seal has read them, are still those received."""
        if self.received_spans is None:
            return self.update.is_intact()
        return seal_reduced_update(self.update, link, self.received_spans)


class UpdateWorker:
    """Gradients are added on the training thread. The other methods run on the event loop."""

    def __init__(
        self,
        collective: Reducer,
        healer: Healer,
        catalog: Catalog,
        threads: RankThreads,
        complete: Callable[[work.Completion], None],
        describe_layout: Callable[[Gradients], Manifest],
        token: Token,
    ) -> None:
        self._collective, self._healer, self._catalog = collective, healer, catalog
        self._threads, self._complete = threads, complete
        self._gradients: GradientBuffer | None = None
        self._gradients_lock = threading.Lock()
        self._describe_layout = describe_layout
        self._submission = (0, Submission())
        """That of the latest computation, with its request."""
        self._stored_progress = GradientProgress()
        """Of the gradient that the buffer holds."""
        self._outputs: list[Update] = []
        """Of each all-reduce of the last attempt, finished or not. Learners prefetch the first."""
        self._reduced_step: int | None = None
        self._overwriting_request_id: int | None = None
        """The speculative computation that may overwrite the gradient of an unsaved step."""
        self._scatter: tuple[Future[None], Array] | None = None
        """The all-reduce that waits for its outputs, and the input of its withheld block."""
        self._token, self.result_server = token, ResultServer()
        self._repairable: tuple[work.ReduceGradient, Results] | None = None
        self._repair: ResultDownload | None = None
        self._download_cancelled = threading.Event()
        self._epoch_ended = threading.Event()

    def enter_epoch(self, epoch: EnterEpoch) -> None:
        self._cancel_repair()
        self._epoch_ended.set()
        self._epoch, self._epoch_ended = epoch, threading.Event()
        self._collective.set_epoch(
            epoch.job_id,
            epoch.epoch,
            epoch.peers,
            sites=epoch.sites,
            inherited=epoch.inherited_slices,
            saved_step=epoch.value.step,
        )

    def _adopt_buffer(self, gradients: GradientBuffer) -> GradientBuffer:
        with self._gradients_lock:
            self._gradients = self._gradients or gradients
        self._catalog.publish_chunks(self._gradients.layout)
        return self._gradients

    def fetch_layout(self, effect: work.FetchLayout) -> None:
        epoch, cancelled = self._epoch, self._epoch_ended

        def fetch_manifest() -> None:
            request = (effect.digest, epoch.job_id, epoch.epoch, epoch.peers)
            if layout := self._healer.fetch_manifest(*request, cancelled):
                self._adopt_buffer(GradientBuffer(layout))
                self._complete(work.LayoutObtained(effect.request_id))

        self._threads.run_in_pool(fetch_manifest)

    def _get_submission(self, command: Compute) -> Submission:
        if self._submission[0] != command.request_id:
            self._submission = (command.request_id, Submission())
        return self._submission[1]

    def set_magnitude_factor(self, command: Compute, factor: float) -> None:
        self._get_submission(command).progress.magnitude_factor = factor

    def record_unweighted_magnitude(self, command: Compute, magnitude: float) -> None:
        progress = self._get_submission(command).progress
        progress.unweighted_magnitude = max(progress.unweighted_magnitude, magnitude)

    def withdraw_gradients(self, command: Compute) -> None:
        """An all-reduce of the earlier parts never gets its last block, and so never ends."""
        self._submission = (command.request_id, Submission())

    @property
    def _is_resumable(self) -> bool:
        return self._gradients is not None and self._gradients.byte_count >= MIN_RESUMABLE_BYTES

    def permit_overwrite(self, request_id: int | None) -> None:
        """After a revocation, `is_overwritten` of the retained gradient is final."""
        with self._gradients_lock:
            self._overwriting_request_id = request_id if self._is_resumable else None

    def may_overwrite(self, command: Compute) -> bool:
        return self._overwriting_request_id == command.request_id

    def add_gradients(self, gradients: Gradients, command: Compute, *, may_store: bool) -> None:
        """Without `may_store`, the buffer still holds the gradient of an unsaved step."""
        submission, buffer = self._get_submission(command), self._gradients
        submission.check_new_gradients(gradients)
        arrays = buffer.validate_gradients(gradients) if buffer else dict(gradients)
        with self._gradients_lock:
            may_store = may_store or self.may_overwrite(command)
            if may_store and not (submission.is_started or command.is_warmup):
                self._stored_progress.is_overwritten = True
        if buffer is None or not may_store:
            submission.defer_gradients(arrays)
        elif command.is_warmup:  # It is never reduced, and a learner needs the memory for updates.
            submission.names.update(arrays)
        else:
            if not (is_started := submission.is_started):
                self._stored_progress.checksums.clear()
                buffer.align_blocks(self._stored_progress.read_ranges)
                self._stored_progress = submission.progress
            submission.store_gradients(buffer, arrays, command.step)
            if not is_started:
                self._complete(work.GradientStarted(command.request_id, submission.progress))

    def finish_gradients(self, gradients: Gradients, command: Compute, seconds: float) -> None:
        submission = self._get_submission(command)
        submission.check_new_gradients(gradients)
        buffer = self._gradients
        if buffer is None:
            layout = self._healer.get_gradient_layout() if command.is_warmup else None
            layout = layout or self._describe_layout({**submission.pending, **gradients})
            buffer = self._adopt_buffer(GradientBuffer(layout))
        buffer.check_names(submission.names.union(gradients) if submission.names else gradients)
        self.add_gradients(gradients, command, may_store=True)
        submission.clear_pending()
        self._complete(
            work.GradientStored(
                command.request_id, submission.is_finite, seconds, buffer.layout_digest
            )
        )

    def release_gradient(self, effect: work.ReleaseGradient) -> None:
        assert self._gradients is not None
        effect.gradient.update_moments()
        effect.gradient.add_ranges([(len(self._gradients.encodings), 0, MOMENT_COUNT)])

    def _start_operation(
        self, effect: work.ReduceGradient, outputs: Sequence[Array] | None
    ) -> tuple[Future[None], Array]:
        """Return the future, and the input of the withheld block."""
        gradients, inputs = self._gradients, effect.gradient
        assert gradients is not None
        segments = [
            Segment(encoding, gradients.segments[index] if inputs else None, None, tensor_ends)
            for index, (encoding, tensor_ends) in enumerate(
                zip(gradients.encodings, gradients.tensor_ends, strict=True)
            )
        ]
        # Each contributor withholds this last block until its gradient is complete and verified.
        moments = np.zeros(MOMENT_COUNT)
        if inputs:
            inputs.may_be_outlier, moments = effect.may_be_outlier, inputs.moments
            inputs.update_moments()  # The gradient may have been released already.
        segments.append(Segment(FLOAT64_ENCODING, moments, None))
        if gradients.sparse.slots:
            assert len(segments) == gradients.bitmap_segment
            segments.append(
                Segment(BITMAP_ENCODING, gradients.sparse.bitmap if inputs else None, None)
            )
        if outputs is not None:
            segments = [s._replace(output=out) for s, out in zip(segments, outputs, strict=True)]
        future = self._collective.start_reduce(
            effect.step,
            effect.attempt,
            segments,
            effect.find_contributors(),
            gradients.layout_digest,
            inputs,
            divisor=effect.batch_count,
        )
        return future, moments

    def start_scatter(self, effect: work.ReduceGradient) -> None:
        """The last update keeps its buffer, since it may still be written or adopted."""
        self._scatter = self._start_operation(effect, None) if self._is_resumable else None
        self._catalog.is_scattering = self._scatter is not None

    def _release_outputs(self) -> None:
        """Without a reference to the last update, the next one reuses its buffer."""
        self._cancel_repair()
        self._outputs, self._repairable, self.result_server.results = [], None, None
        self._catalog.is_scattering = False
        self._catalog.release_updates()

    def start_reduce(self, effect: work.ReduceGradient) -> None:
        gradients, inputs = self._gradients, effect.gradient
        assert gradients is not None
        scatter, self._scatter = self._scatter if effect.is_scattered else None, None
        self._release_outputs()
        if inputs and inputs.is_overwritten and scatter is None:
            reason = "the next step's gradient has overwritten this one"
            self._complete(
                work.ReductionFailed(
                    effect.request_id, (), reason, is_corrupt=True, is_link_fault=False
                )
            )
            return
        update = gradients.create_update(effect.step, is_retry=effect.step == self._reduced_step)
        self._outputs, self._reduced_step = [update], effect.step
        means, union = np.zeros(MOMENT_COUNT), np.empty_like(gradients.sparse.bitmap)
        update.segments.append(means)
        outputs = [*update.segments, *([union] if gradients.sparse.slots else [])]
        if scatter:
            self._collective.set_outputs(outputs)
        future, moments = scatter or self._start_operation(effect, outputs)
        spans = self._collective.finished_spans
        self._catalog.publish_reduction(effect.step, update, spans)
        # The rows of sparse gradients follow in a second all-reduce, which needs every contributor.
        if not gradients.sparse.slots:
            key = AttemptKey(self._epoch.job_id, self._epoch.epoch, effect.attempt, effect.step)
            results = Results(key, outputs, spans, self._collective.late_results)
            self.result_server.results, self._repairable = results, (effect, results)

        def finish_reduce() -> None:
            if (magnitude := find_outlier(means, effect.batch_count)) is None:
                if gradients.sparse.slots:
                    self._threads.run_in_pool(select_rows)
                else:
                    held = HeldUpdate(update, spans)
                    self._complete(work.UpdateObtained(effect.request_id, held, self._is_resumable))
            elif moments[1] > magnitude / 2:  # The others wait for this group's rejection.
                reason = f"the gradient's largest value is {magnitude:g}"
                self._complete(work.ReductionFailed(effect.request_id, (), reason, is_outlier=True))

        def select_rows() -> None:
            rows = RowReduction(effect, gradients, update, spans, union)
            self._complete(work.RowsSelected(effect.request_id, rows))

        self._await_reduction(future, effect.request_id, inputs, finish_reduce)

    def start_repair(self, effect: work.RepairUpdate) -> None:
        self.cancel_update()

        def report_failure(reason: str, *, is_result_lost: bool = False) -> None:
            failure = work.ReductionFailed(
                effect.request_id, (), reason, is_link_fault=False, is_result_lost=is_result_lost
            )
            self._complete(failure)

        if self._repairable is None or not self._collective.has_own_results:
            is_result_lost = self._repairable is not None
            report_failure("its all-reduce cannot be repaired", is_result_lost=is_result_lost)
            return
        (reduction, results), update = self._repairable, self._outputs[0]
        holders = self._collective.find_result_holders(set(effect.lost_groups))
        # A small all-reduce beside a large one of another rank has usually ended.
        sources = {g: self._epoch.peers[g] for g in holders} if self._is_resumable else {}
        relayed_ranges = self._collective.list_relayed_ranges() if sources else None
        self._repair = download = ResultDownload(results, sources, self._token, relayed_ranges)
        means = results.outputs[-1]

        def repair_update() -> None:
            if (spans := download.complete_results()) is None:
                reason = "no survivor holds some of its results"
                report_failure(reason, is_result_lost=download.is_result_lost)
            elif find_outlier(means, reduction.batch_count) is not None:
                report_failure("a gradient is an outlier")
            else:
                held = HeldUpdate(update, [ResultSpan(*span) for span in spans])
                self._complete(work.UpdateObtained(effect.request_id, held, self._is_resumable))

        self._threads.run_in_pool(repair_update)

    def _cancel_repair(self) -> None:
        if self._repair is not None:
            self._repair.cancel()
            self._repair = None

    def is_receiving(self) -> bool | None:
        """Return whether the all-reduce or its repair has recently received data, if one runs."""
        return self._repair.is_receiving() if self._repair else self._collective.is_receiving()

    def reduce_rows(self, rows: RowReduction) -> None:
        effect = rows.effect
        self._outputs.append(rows.update)

        def finish_reduce(spans: Sequence[ResultSpan]) -> None:
            held = HeldUpdate(rows.update, rows.join_spans(spans))
            self._complete(work.UpdateObtained(effect.request_id, held, self._is_resumable))

        if not rows.segments:
            finish_reduce(())
            return
        future = self._collective.start_reduce(
            effect.step,
            effect.attempt,
            rows.segments,
            effect.find_contributors(),
            rows.layout_digest,
            rows.inputs,
            phase=ROW_PHASE,
            divisor=effect.batch_count,
        )
        on_success = partial(finish_reduce, self._collective.finished_spans)
        self._await_reduction(future, effect.request_id, rows.inputs, on_success)

    def _await_reduction(
        self,
        future: Future[None],
        request_id: int,
        inputs: InputProgress | None,
        on_success: Callable[[], None],
    ) -> None:
        # The collective keeps the callback until the next start, so it must release the update.
        callbacks = [on_success]

        def finish_future(_: Future[None]) -> None:
            callback = callbacks.pop()
            if future.cancelled():
                return
            if error := future.exception():
                assert isinstance(error, CollectiveError)
                is_corrupt = inputs is not None and inputs.is_corrupt
                if is_corrupt:
                    logger.warning("the submitted gradient changed in memory; it is computed again")
                self._complete(
                    work.ReductionFailed(
                        request_id, error.peers, error.reason, is_corrupt=is_corrupt
                    )
                )
            else:
                callback()

        future.add_done_callback(finish_future)

    def start_download(self, effect: work.DownloadUpdate) -> None:
        self.cancel_update()
        epoch, cancelled = self._epoch, self._download_cancelled
        reduced = self._outputs[-1] if self._outputs else None

        def download_update() -> None:
            request = (effect.checksum, epoch.job_id, epoch.epoch, effect.sources)
            if update := self._healer.fetch_update(*request, cancelled, reduced):
                self._complete(
                    work.UpdateObtained(
                        effect.request_id, HeldUpdate(update, None), self._is_resumable
                    )
                )

        self._threads.run_in_pool(download_update)

    def cancel_update(self) -> None:
        self._cancel_repair()
        self._scatter, self._catalog.is_scattering = None, False
        self._collective.abort()
        self._download_cancelled.set()
        self._download_cancelled = threading.Event()

    def release_memory(self) -> None:
        """A heal's updates take the memory of this rank's own gradient and update."""
        self._release_outputs()
        self._collective.release_memory()
        if self._gradients is not None:
            self._threads.run_on_trainer(self._gradients.release_memory)
            # The checksums refer to the buffer.
            self._threads.run_on_trainer(lambda: self._stored_progress.checksums.clear())

    def close(self) -> None:
        """Free the buffers at once, since this object is in reference cycles."""
        self._release_outputs()
        self.result_server.close()
        self._stored_progress.checksums.clear()
        if self._gradients is not None:
            self._gradients.release_memory()
        self._download_cancelled.set()
        self._epoch_ended.set()
