"""The figures of a run, their comparison with the scenario's expectations, and the report."""

import re
import statistics
from collections.abc import Iterator
from itertools import pairwise

import msgspec

from epochfence.testing.chaos.scenario import Bounds, Expectations
from epochfence.testing.chaos.testbed import Testbed
from epochfence.testing.checker import CheckReport, format_report


class Result(msgspec.Struct, frozen=True, kw_only=True):
    is_passed: bool
    failures: list[str]
    """Faults that were not injected, unmet expectations and the checker's violations."""
    seconds: float
    figures: dict[str, float]
    """Counted from the first fault-free steps on, by the names of the keys of `[expect]`."""
    removed_groups: list[int]
    causes: list[str]
    directory: str | None
    """Holds `history` and `logs`; None if it was deleted."""
    report: CheckReport | None


class Baseline(msgspec.Struct, frozen=True):
    """The end of the start-up, which no figure includes."""

    time: float
    epoch: int
    counters: dict[str, int]
    copy_count: int


def list_removals(report: CheckReport, baseline: Baseline) -> list[int]:
    """Return a group once for each epoch that left it out, or admitted it a second time."""
    removals = []
    for previous, epoch in pairwise(report.epochs):
        if epoch.number > baseline.epoch:
            healed = {t.group for t in report.transfers if t.epoch == previous.number}
            # A group that needs no transfer is named only by the epoch's cause.
            if admitted := re.search(r"admitted groups? ([\d, ]+)", epoch.cause):
                healed.update(map(int, admitted[1].split(",")))
            removals += [g for g in previous.groups if g not in epoch.groups or g in healed]
    return removals


def _list_heal_seconds(report: CheckReport, baseline: Baseline) -> Iterator[float]:
    """A heal lasts from its first transfer to the one that completes."""
    started_at: dict[int, float] = {}
    for transfer in (t for t in report.transfers if t.opened_at > baseline.time):
        started_at.setdefault(transfer.group, transfer.opened_at)
        if transfer.state == "completed" and transfer.ended_at:
            yield transfer.ended_at - started_at.pop(transfer.group)


def list_causes(report: CheckReport, baseline: Baseline) -> list[str]:
    return [epoch.cause for epoch in report.epochs if epoch.number > baseline.epoch]


def compute_figures(testbed: Testbed, report: CheckReport, baseline: Baseline) -> dict[str, float]:
    states = [t.state for t in report.transfers if t.opened_at > baseline.time]
    copies = testbed.control.copies[baseline.copy_count :]
    stale_counts = testbed.control.stale_counts.values()
    stalls = [stall.seconds for stall in report.stalls] or [0.0]
    counters = ("aborted_attempts", "checksum_mismatches", "rejected_gradients", "stale_messages")
    return {
        "epochs": len(list_causes(report, baseline)),
        "removals": len(list_removals(report, baseline)),
        "heals_finished": states.count("completed"),
        "transfers_aborted": states.count("aborted"),
        **{
            name: testbed.peak_counters.get(name, 0) - baseline.counters.get(name, 0)
            for name in counters
        },
        "stale_collective_frames": sum(counts["collective"] for counts in stale_counts),
        "stale_chunk_requests": sum(counts["chunks"] for counts in stale_counts),
        "corrupt_chunks": sum(copy.corrupt_chunk_count for copy in copies),
        "copied_bytes": sum(copy.received_bytes for copy in copies),
        "refetched_fraction": max(
            (max(0.0, copy.received_bytes / copy.distinct_bytes - 1) for copy in copies), default=0
        ),
        "copy_seconds": max((copy.seconds for copy in copies), default=0),
        "reverted_files": testbed.reverted_file_count,
        "median_stall_seconds": statistics.median(stalls),
        "max_stall_seconds": max(stalls),
        "max_heal_seconds": max(_list_heal_seconds(report, baseline), default=0),
        "max_resume_seconds": max(report.recovery_seconds, default=0),
    }


def find_unmet_expectations(
    expect: Expectations, figures: dict[str, float], removed_groups: list[int], causes: list[str]
) -> Iterator[str]:
    for name, value in figures.items():
        bounds = getattr(expect, name, None)
        if bounds is None:
            continue
        if not isinstance(bounds, Bounds):
            bounds = Bounds(min=0 if name.startswith("max_") else bounds, max=bounds)
        if not bounds.min <= value <= bounds.max:
            limits = f"{bounds.min:g}" + f"..{bounds.max:g}" * (bounds.min < bounds.max)
            yield f"expect.{name}: {value:g}, expected {limits}"
    if expect.removed_groups is not None and {*expect.removed_groups} != {*removed_groups}:
        yield f"expect.removed_groups: {removed_groups}, expected {list(expect.removed_groups)}"
    for pattern in expect.causes:
        if not any(re.search(pattern, cause) for cause in causes):
            yield f"expect.causes: no epoch's cause matches {pattern!r}"


def format_result(result: Result) -> str:
    lines = []
    if report := result.report:
        lines += [f"stall after {stall.fault}: {stall.seconds:.3f} s" for stall in report.stalls]
        lines += [
            f"{name.replace('_', ' ')}: {round(value, 3)}"
            for name, value in result.figures.items()
            if value
        ]
        lines += ["", "Checker:", format_report(report), ""]
    lines += [f"failure: {failure}" for failure in result.failures]
    if result.directory:
        lines.append(f"history and logs: {result.directory}")
    verdict = "PASSED" if result.is_passed else "FAILED"
    return "\n".join([*lines, f"Scenario {verdict} in {result.seconds:.0f} s"])
