"""Reads every file of a history once, then runs the checks that span processes."""

import multiprocessing
import statistics
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory

from epochfence.errors import ConfigurationError
from epochfence.system.paths import parse_local_path
from epochfence.testing.checker import timing
from epochfence.testing.checker.batches import check_batches
from epochfence.testing.checker.completeness import check_completeness, check_history_end
from epochfence.testing.checker.disturbances import check_removals, check_unrecorded_exits
from epochfence.testing.checker.durability import check_checkpoints, check_retentions
from epochfence.testing.checker.epochs import check_epochs
from epochfence.testing.checker.evidence import Evidence
from epochfence.testing.checker.files import CHAOS_FILE_NAME, find_history_files
from epochfence.testing.checker.operations import Branch, check_operations, list_branches
from epochfence.testing.checker.progress import check_progress
from epochfence.testing.checker.reading import read_evidence
from epochfence.testing.checker.recompute import check_states
from epochfence.testing.checker.report import PROMISE_TITLES, CheckReport, EpochSummary, StepSummary
from epochfence.testing.checker.steps import check_steps, check_used_states
from epochfence.testing.workload import WorkloadSettings, read_workload_file

MIN_BYTES_PER_PROCESS = 32 << 20


def _create_pool(process_count: int) -> Executor:
    if process_count <= 1:
        return ThreadPoolExecutor(1)
    return ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn"))


def check_history(
    directory: str | Path, *, max_process_count: int = 1, is_interrupted: bool = False
) -> CheckReport:
    """Check the history of a job whose processes have stopped.

    `is_interrupted` declares that a kill or a power loss explains missing last records.
    With `max_process_count` above 1, `multiprocessing` imports the main module in its workers.
    Raises ConfigurationError if the history is unreadable, or has no process file or several jobs.
    """
    directory = parse_local_path(directory, "directory")
    files = find_history_files(directory)
    byte_count = sum(file.path.stat().st_size for file in files)
    with (
        TemporaryDirectory(prefix="epochfence-check-") as spill_directory,
        _create_pool(min(max_process_count, byte_count // MIN_BYTES_PER_PROCESS)) as pool,
    ):
        evidence = read_evidence(files, Path(spill_directory), pool)
        if not (evidence.members or evidence.services):
            raise ConfigurationError(
                f"history {directory} has no member files; members write them to "
                "EPOCHFENCE_HISTORY_DIR"
            )
        # Each test cluster has one fault log, and must never start a second job.
        fault_log_count = sum(file.path.name == CHAOS_FILE_NAME for file in files)
        if len(evidence.saving_job_ids) > 1 and fault_log_count != 1:
            raise ConfigurationError(
                f"history {directory} has steps of the jobs {sorted(evidence.saving_job_ids)}; "
                "check each in its own directory. If you ran one job, it restarted from step 0"
            )
        evidence.is_declared_interrupted = is_interrupted
        return _check_evidence(evidence, directory, pool)


def _check_branch(
    evidence: Evidence, branch: Branch, workload: WorkloadSettings | None, pool: Executor
) -> list[StepSummary]:
    check_steps(evidence)
    check_checkpoints(evidence)
    batches = check_batches(evidence)
    branch.check_skipped_batches(batches)
    evidence.counts.update(saved_steps=len(evidence.commits), recomputed_steps=0)
    if workload:
        check_states(evidence, workload, batches, pool)
    return timing.summarize_steps(evidence, batches)


def _check_evidence(evidence: Evidence, directory: Path, pool: Executor) -> CheckReport:
    workload = read_workload_file(directory)
    evidence = evidence.select_steps(lambda *_: True)
    views = {branch: branch.select_evidence() for branch in list_branches(evidence)}
    for view in views.values():
        check_completeness(view, has_workload=workload is not None)
    all_steps: dict[tuple[int, int], StepSummary] = {}
    for branch, view in views.items():
        steps = _check_branch(view, branch, workload, pool)
        all_steps.update(((step.epoch, step.step), step) for step in steps)
    # The steps and their counts are those of the last job id. The timing covers all.
    timeline = sorted(all_steps.values(), key=lambda step: step.time)
    evidence.counts.update(view.counts, epochs=len(evidence.epochs))
    if len(views) > 1:
        evidence.counts.update(rollbacks=len(views) - 1, abandoned_steps=len(timeline) - len(steps))
    check_history_end(view)
    if not evidence.counts["rank_checksums"]:
        evidence.add_gap(tuple(PROMISE_TITLES), "no member file has a saved step")
    check_used_states(evidence)
    check_retentions(evidence)
    check_epochs(evidence)
    check_operations(evidence, list(views))
    check_removals(evidence)
    check_unrecorded_exits(evidence)
    check_progress(evidence, list(views.values()))
    recovery_seconds = timing.measure_recoveries(evidence, timeline)

    gaps = [later.time - earlier.time for earlier, later in pairwise(timeline)]
    step_seconds = statistics.median(gaps) if gaps else None
    return CheckReport(
        "failed" if evidence.violations else "inconclusive" if evidence.gaps else "passed",
        sorted(evidence.violations, key=lambda violation: violation.promise),
        list(evidence.gaps),
        dict(sorted(evidence.counts.items())),
        steps,
        [
            EpochSummary(number, epoch.time, epoch.first_step, epoch.groups, epoch.cause)
            for number, epoch in sorted(evidence.epochs.items())
        ],
        sorted(evidence.transfers.values(), key=lambda transfer: transfer.opened_at),
        timing.measure_stalls(evidence, timeline, step_seconds or 0.0),
        recovery_seconds,
        step_seconds,
        max(gaps, default=None),
        timing.compute_goodput(evidence, steps, workload.compute_seconds) if workload else None,
    )
