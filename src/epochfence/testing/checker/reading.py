"""Reads every file of a history once. Each task reads a few whole groups."""

import math
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import Executor
from itertools import repeat
from pathlib import Path

import msgspec

from epochfence.errors import ConfigurationError
from epochfence.testing.checker.evidence import Evidence, Member, Service
from epochfence.testing.checker.faults import SERVICE, FaultLog, get_group
from epochfence.testing.checker.files import MEMBER_NAME, SERVICE_NAME, Event, HistoryFile
from epochfence.testing.checker.leader_log import LeaderReader
from epochfence.testing.checker.merging import merge_evidence
from epochfence.testing.checker.messages import parse_message
from epochfence.testing.checker.rank_log import RankReader
from epochfence.testing.checker.service_log import ServiceReader

MAX_TASK_COUNT = 64
"""Every task returns the commits of all steps."""


def _create_readers(evidence: Evidence, file: HistoryFile) -> list[Callable[[Event, object], None]]:
    """Return no reader for a fault log."""
    if match := SERVICE_NAME.fullmatch(file.name):
        evidence.services.append(Service(file, int(match[1], 16)))
        evidence.counts["service_files"] += 1
        return [ServiceReader(evidence, evidence.services[-1]).read_event]
    if match := MEMBER_NAME.fullmatch(file.name):
        member = Member(file, int(match[1]), int(match[2]))
        evidence.members[member.group, member.rank].append(member)
        evidence.counts["member_files"] += 1
        leader_readers = [] if member.rank else [LeaderReader(evidence, member).read_event]
        return [*leader_readers, RankReader(evidence, member).read_event]
    return []


def _set_lifetimes(faults: FaultLog, group: int, files: list[HistoryFile]) -> None:
    """Complete `files`, which are those of one rank or of all services, from the fault log."""
    for file in files:
        later_starts = (other.started_at for other in files if other.started_at > file.ended_at)
        file.replaced_at = min(later_starts, default=math.inf)
        # Different machines may use one pid, and one process may have several groups.
        starts = [
            (get_group(e) != group, abs(t - file.started_at), t)
            for t, e in faults.starts
            if e.pid == file.pid
        ]
        exits = [
            (get_group(e) != group, t, e.exit_code)
            for t, e in faults.exits
            if e.pid == file.pid and t >= file.started_at
        ]
        file.spawned_at = min(starts)[2] if starts else file.started_at
        if exits:
            _, exited_at, file.exit_code = min(exits)
            file.exited_at = max(exited_at, file.ended_at)
        else:
            file.exited_at = file.replaced_at if starts else file.ended_at


def _read_files(evidence: Evidence, files: list[HistoryFile]) -> list[tuple[float, object]]:
    """Add the process files to `evidence`, and return the events of the fault logs."""
    fault_events: list[tuple[float, object]] = []
    for file in files:
        readers = _create_readers(evidence, file)
        try:
            for event in file.read_events():
                if (message := parse_message(event.kind, event.body)) is None:
                    continue
                if not readers:
                    fault_events.append((event.time, message))
                for read_event in readers:
                    read_event(event, message)
        except (OSError, ValueError, LookupError, TypeError, msgspec.DecodeError) as error:
            raise ConfigurationError(
                f"cannot read line {file.line_number} of {file.path}: {error!r}"
            ) from error
        evidence.counts["torn_files"] += file.is_torn
        evidence.torn_fault_log_count += file.is_torn and not readers
        evidence.ended_at = max(evidence.ended_at, file.ended_at)
    return fault_events


def _read_groups(groups: list[tuple[int, list[HistoryFile]]], spill_directory: Path) -> Evidence:
    evidence = Evidence(spill_directory)
    for group, files in groups:
        _read_files(evidence, files)
        evidence.spill_group(group)
    return evidence


def read_evidence(files: list[HistoryFile], spill_directory: Path, pool: Executor) -> Evidence:
    group_files, other_files = defaultdict(list), []
    for file in files:
        if match := MEMBER_NAME.fullmatch(file.name):
            group_files[int(match[1])].append(file)
        else:
            other_files.append(file)
    groups = sorted(group_files.items())
    task_size = math.ceil(len(groups) / MAX_TASK_COUNT) or 1
    tasks = [groups[start : start + task_size] for start in range(0, len(groups), task_size)]
    evidence = Evidence(spill_directory)
    for part in pool.map(_read_groups, tasks, repeat(spill_directory)):
        merge_evidence(evidence, part)
    evidence.faults = FaultLog(_read_files(evidence, other_files))
    _set_lifetimes(evidence.faults, SERVICE, [service.file for service in evidence.services])
    for (group, _), members in evidence.members.items():
        _set_lifetimes(evidence.faults, group, [member.file for member in members])
    return evidence
