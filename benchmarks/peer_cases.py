"""The cases of the peer workload benchmark. Each runs one job and yields samples."""

import json
import random
import statistics
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from peer_job import TIMEOUT_SECONDS, WARM_UP_STEP_COUNT, Job, JobSettings, run_job, sleep_until
from peer_member import HANG_SIGNAL, MIB, measure_bare_loop
from real_jobs import read_process_fields

from epochfence.protocol.records import HealProgress
from epochfence.protocol.service_messages import CommandResult, Resize
from epochfence.protocol.status import Status
from epochfence.testing.cluster import Node
from epochfence.transport.client import send_command

BASELINE_STEP_COUNT = 15
LONG_COMPUTE_SECONDS = 3.0
FIRST_HEAL_STATE_MIB = 1024
MEMORY_SAMPLE_SECONDS = 0.1
Sample = dict[str, float]


@dataclass(frozen=True)
class CaseSettings:
    job: JobSettings
    fault_count: int
    step_count: int
    copy_seconds: float
    goodput_seconds: float
    kill_interval_seconds: float
    generator: random.Random
    first_phase: float

    def iterate_faults(self) -> Iterator[tuple[int, float]]:
        """Yield the victims in turn, with phases that are spread uniformly from `first_phase`."""
        offset = self.generator.random()
        for index in range(self.fault_count):
            fraction = (index + offset) / self.fault_count
            yield index % self.job.group_count, self.first_phase + fraction * (1 - self.first_phase)


def measure_step(settings: CaseSettings) -> Iterator[Sample]:
    loop = (
        settings.job.workload,
        settings.job.group_count,
        WARM_UP_STEP_COUNT + settings.step_count,
    )
    bare_seconds = measure_bare_loop(*loop)[WARM_UP_STEP_COUNT:]
    roofline_seconds = measure_bare_loop(*loop, is_roofline=True)[WARM_UP_STEP_COUNT:]
    with run_job(settings.job) as job:
        step_seconds = job.measure_steps(settings.step_count)
    yield {
        "step_seconds": job.step_seconds,
        "mean_step_seconds": statistics.fmean(step_seconds),
        "max_step_seconds": max(step_seconds),
        "bare_step_seconds": statistics.median(bare_seconds),
        "mean_bare_step_seconds": statistics.fmean(bare_seconds),
        "ratio_to_bare": job.step_seconds / statistics.median(bare_seconds),
        "roofline_seconds": statistics.median(roofline_seconds),
        "rooflines": job.step_seconds / statistics.median(roofline_seconds),
    }


def _describe_interval(job: Job, start_time: float, end_time: float) -> Sample:
    gaps = job.get_gaps(start_time, end_time)
    return {
        "stall_seconds": job.get_stall(start_time, end_time),
        "lost_seconds": sum(gaps) - len(gaps) * job.step_seconds,
        "step_seconds": job.step_seconds,
        "epoch_change_count": sum(start_time < at <= end_time for at, _ in job.epochs),
    }


def _toggle_hang(node: Node) -> None:
    assert node.process is not None
    node.process.send_signal(HANG_SIGNAL)


def _measure_outages(
    settings: CaseSettings, fault_name: str, baseline_step_count: int = BASELINE_STEP_COUNT
) -> Iterator[Sample]:
    with run_job(settings.job) as job:
        cluster = job.cluster
        stop, restore = {
            "kill": (cluster.kill, cluster.start),
            "pause": (cluster.pause, cluster.resume),
            "hang": (_toggle_hang, _toggle_hang),
        }[fault_name]
        job.measure_steps(baseline_step_count)
        for victim, phase in settings.iterate_faults():
            fault_time = job.wait_for_phase(job.all_groups, phase)
            stop(job.get_member(victim))
            fault = {"name": fault_name, "targets": [victim]}
            cluster.record_event("fault", fault)
            restore_time = job.wait_for_steps(job.all_groups - {victim}, 2)
            restore(job.get_member(victim))
            cluster.record_event("fault_end", fault)
            end_time = job.wait_for_steps(job.all_groups, 3)
            yield {
                **_describe_interval(job, fault_time, end_time),
                "phase": phase,
                "removal_stall_seconds": job.get_stall(fault_time, restore_time),
                "rejoin_stall_seconds": job.get_stall(restore_time, end_time),
            }


def measure_kill(settings: CaseSettings) -> Iterator[Sample]:
    return _measure_outages(settings, "kill")


def measure_freeze(settings: CaseSettings) -> Iterator[Sample]:
    return _measure_outages(settings, "pause")


def measure_hang(settings: CaseSettings) -> Iterator[Sample]:
    """The training loop blocks in a computation, while its process still heartbeats."""
    return _measure_outages(settings, "hang")


def measure_with_long_compute(fault_name: str, settings: CaseSettings) -> Iterator[Sample]:
    workload = replace(settings.job.workload, compute_seconds=LONG_COMPUTE_SECONDS)
    settings = replace(settings, job=replace(settings.job, workload=workload))
    return _measure_outages(settings, fault_name, baseline_step_count=3)


def _start_join(job: Job, joiner: int, copy_seconds: float | None) -> float:
    job.cluster.kill(job.get_member(joiner))
    job.wait_for_steps(job.all_groups - {joiner})
    return job.start_empty_disk_member(joiner, copy_seconds)


def _wait_for_half_copy(job: Job, joiner: int, phase: float) -> float:
    job.cluster.wait_until(
        lambda status: any(
            0 < transfer.progress.total_bytes <= 2 * transfer.progress.verified_bytes
            for transfer in status.transfers
        ),
        description="half of the copy",
    )
    return job.wait_for_phase(job.all_groups - {joiner}, phase)


def _wait_for_admission(job: Job, joiner: int) -> HealProgress:
    """Return the last progress that the status shows."""
    samples: list[HealProgress] = []

    def is_admitted(status: Status) -> bool:
        samples.extend(t.progress for t in status.transfers if t.progress.total_bytes)
        return joiner in status.groups

    job.cluster.wait_until(is_admitted, 300, f"the admission of group {joiner}")
    return samples[-1]


def _get_heal_seconds(job: Job, joiner: int, start_time: float) -> float:
    opened_at = job.get_transfer_time(joiner, "open", start_time)
    return job.get_transfer_time(joiner, "completed", opened_at) - opened_at


def measure_join(settings: CaseSettings) -> Iterator[Sample]:
    with run_job(settings.job) as job:
        job.measure_steps(BASELINE_STEP_COUNT)
        for joiner, _ in settings.iterate_faults():
            start_time = _start_join(job, joiner, settings.copy_seconds)
            end_time = job.wait_for_steps(job.all_groups)
            yield {
                **_describe_interval(job, start_time, end_time),
                "heal_seconds": _get_heal_seconds(job, joiner, start_time),
            }


def measure_resize(settings: CaseSettings) -> Iterator[Sample]:
    """The last group is removed and released, then added again with an empty disk."""
    with run_job(settings.job) as job:
        cluster, last = job.cluster, settings.job.group_count - 1

        def resize_job(group_count: int) -> None:
            command = Resize(group_count, min(group_count, settings.job.min_replicas))
            result = send_command(cluster.addresses, cluster.token, command, TIMEOUT_SECONDS)
            if not (isinstance(result, CommandResult) and result.is_successful):
                raise RuntimeError(f"the {command} failed: {result}")

        job.measure_steps(BASELINE_STEP_COUNT)
        for _, phase in settings.iterate_faults():
            start_time = job.wait_for_phase(job.all_groups, phase)
            resize_job(last)
            cluster.wait_for_exit(job.get_member(last), timeout=TIMEOUT_SECONDS)
            release_seconds = time.time() - start_time
            growth_time = job.wait_for_steps(job.all_groups - {last})
            resize_job(last + 1)
            job.start_empty_disk_member(last, settings.copy_seconds)
            end_time = job.wait_for_steps(job.all_groups)
            yield {
                **_describe_interval(job, start_time, end_time),
                "shrink_stall_seconds": job.get_stall(start_time, growth_time),
                "growth_stall_seconds": job.get_stall(growth_time, end_time),
                "release_seconds": release_seconds,
            }


def measure_source_kill(settings: CaseSettings) -> Iterator[Sample]:
    with run_job(settings.job) as job:
        job.measure_steps(BASELINE_STEP_COUNT)
        for joiner, phase in settings.iterate_faults():
            # The snapshot is striped, so every other group is a source.
            source = (joiner + settings.job.group_count // 2) % settings.job.group_count
            start_time = _start_join(job, joiner, settings.copy_seconds)
            _wait_for_half_copy(job, joiner, phase)
            job.cluster.kill(job.get_member(source))
            progress = _wait_for_admission(job, joiner)
            end_time = job.wait_for_steps(job.all_groups - {source})
            refetched_bytes = max(0, progress.received_bytes - progress.verified_bytes)
            yield {
                **_describe_interval(job, start_time, end_time),
                "phase": phase,
                "heal_seconds": _get_heal_seconds(job, joiner, start_time),
                "refetched_fraction": refetched_bytes / progress.total_bytes,
            }
            job.start_empty_disk_member(source, None)
            job.wait_for_steps(job.all_groups)


def measure_joiner_kill(settings: CaseSettings) -> Iterator[Sample]:
    with run_job(settings.job) as job:
        job.measure_steps(BASELINE_STEP_COUNT)
        joiner = settings.job.group_count - 1
        for _, phase in settings.iterate_faults():
            start_time = _start_join(job, joiner, settings.copy_seconds)
            _wait_for_half_copy(job, joiner, phase)
            job.cluster.kill(job.get_member(joiner))
            end_time = job.wait_for_steps(job.all_groups - {joiner})
            yield {**_describe_interval(job, start_time, end_time), "phase": phase}


def measure_goodput(settings: CaseSettings) -> Iterator[Sample]:
    """Goodput is the batches in saved steps, relative to all groups computing all the time."""
    with run_job(settings.job) as job:
        job.measure_steps(BASELINE_STEP_COUNT)
        start_time = time.time()
        end_time = start_time + settings.goodput_seconds
        kill_count = int(settings.goodput_seconds // settings.kill_interval_seconds)
        for index in range(kill_count):
            sleep_until(start_time + (index + 0.25) * settings.kill_interval_seconds)
            victim = settings.generator.randrange(settings.job.group_count)
            job.cluster.kill(job.get_member(victim))
            restart = (
                job.restart_member
                if settings.job.keeps_saved_copies
                else job.start_empty_disk_member
            )
            restart(victim, settings.copy_seconds)
        sleep_until(end_time)
        job.wait_for_steps(job.all_groups)
    batch_count = sum(c.contributor_count for c in job.commits if start_time < c.time <= end_time)
    compute_seconds = batch_count * settings.job.workload.compute_seconds
    yield {
        **_describe_interval(job, start_time, end_time),
        "kill_count": kill_count,
        "goodput": compute_seconds / (settings.job.group_count * settings.goodput_seconds),
    }


def measure_restart_goodput(settings: CaseSettings) -> Iterator[Sample]:
    """Only processes die: each keeps its disk and its saved copy."""
    return measure_goodput(replace(settings, job=replace(settings.job, keeps_saved_copies=True)))


def _get_install_time(job: Job, joiner: int, start_time: float) -> float:
    """Return when the verified snapshot had replaced the state of `joiner`."""
    return min(
        event["time"]
        for path in job.cluster.history_directory.glob(f"group-{joiner}-*.jsonl")
        for event in map(json.loads, path.read_bytes().split(b"\n")[1:-1])
        if event["time"] > start_time
        and event["body"].get("type") == "RankPosition"
        and event["body"]["step"] > 0
    )


def measure_first_heal(settings: CaseSettings) -> Iterator[Sample]:
    """An unthrottled heal of a new process while the other groups train."""
    workload = replace(settings.job.workload, state_mib=FIRST_HEAL_STATE_MIB)
    with run_job(replace(settings.job, workload=workload)) as job:
        job.measure_steps(BASELINE_STEP_COUNT)
        for joiner, _ in settings.iterate_faults():
            start_time = _start_join(job, joiner, None)
            end_time = job.wait_for_steps(job.all_groups)
            opened_at = job.get_transfer_time(joiner, "open", start_time)
            copy_seconds = _get_install_time(job, joiner, opened_at) - opened_at
            yield {
                **_describe_interval(job, start_time, end_time),
                "copy_seconds": copy_seconds,
                "gigabytes_per_second": workload.state_mib * MIB / copy_seconds / 1e9,
                "heal_seconds": _get_heal_seconds(job, joiner, start_time),
            }


def _read_memory_bytes(job: Job, group: int, file_name: str, field: str) -> int:
    """Return `field` of a file in /proc, summed over the member and its watchdog."""
    process, byte_count = job.get_member(group).process, 0
    assert process is not None
    with suppress(OSError):  # The process has exited.
        children = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
        for pid in (process.pid, *children):
            byte_count += read_process_fields(pid, file_name).get(field, 0)
    return byte_count


def measure_memory(settings: CaseSettings) -> Iterator[Sample]:
    """Peak memory of each member across a heal. Sampling slows steps, so none is timed."""
    with run_job(settings.job) as job, ThreadPoolExecutor(1) as executor:

        def run_heal() -> None:
            job.measure_steps(BASELINE_STEP_COUNT)
            _start_join(job, 0, settings.copy_seconds)
            job.wait_for_steps(job.all_groups, settings.step_count)

        heal, peak_pss = executor.submit(run_heal), dict.fromkeys(job.all_groups, 0)
        while not heal.done():
            for group, peak in peak_pss.items():
                peak_pss[group] = max(peak, _read_memory_bytes(job, group, "smaps_rollup", "Pss"))
            time.sleep(MEMORY_SAMPLE_SECONDS)
        heal.result()
        workload = settings.job.workload
        own_mib = workload.state_mib + 2 * workload.gradient_mib
        for group in sorted(job.all_groups):
            rss_mib = _read_memory_bytes(job, group, "status", "VmHWM") / MIB
            pss_mib = peak_pss[group] / MIB
            yield {
                "peak_rss_mib": rss_mib,
                "peak_pss_mib": pss_mib,
                "extra_rss_per_shard": (rss_mib - own_mib) / workload.state_mib,
                "extra_pss_per_shard": (pss_mib - own_mib) / workload.state_mib,
            }


CASES: dict[str, tuple[Callable[[CaseSettings], Iterator[Sample]], int]] = {
    "step": (measure_step, 0),
    "kill": (measure_kill, 16),
    "freeze": (measure_freeze, 8),
    "hang": (measure_hang, 3),
    "kill_long_compute": (partial(measure_with_long_compute, "kill"), 3),
    "freeze_long_compute": (partial(measure_with_long_compute, "pause"), 3),
    "join": (measure_join, 3),
    "resize": (measure_resize, 3),
    "kill_source": (measure_source_kill, 3),
    "kill_joiner": (measure_joiner_kill, 3),
    "goodput": (measure_goodput, 0),
    "restart_goodput": (measure_restart_goodput, 0),
    "first_heal": (measure_first_heal, 3),
    "memory": (measure_memory, 0),
}
"""The function of each case, and its default number of faults per run."""
