"""Writes the final export, which gets its name only once it is known to have the last step."""

import shutil
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from epochfence.checkpoint import export
from epochfence.checkpoint.file import find_any_rank_info, list_incomplete_ranks
from epochfence.checkpoint.info import ExportInfo
from epochfence.checkpoint.uploaded import describe_upload, find_upload
from epochfence.errors import ConfigurationError, StorageError
from epochfence.launcher.errors import CommandError, ExitCode
from epochfence.launcher.service import run_export
from epochfence.launcher.settings import LauncherSettings
from epochfence.protocol.records import get_lineage_id
from epochfence.protocol.status import LauncherStatus, digest_checksums
from epochfence.storage import files


class _Source(NamedTuple):
    info: ExportInfo
    arguments: tuple[str, ...]


def _is_last_step(info: ExportInfo, status: LauncherStatus) -> bool:
    """A job that resumes from an upload with no step left has an id that only its service knows."""
    if info.step != status.saved_step:
        return False
    if status.last_step is None:
        return info.job_id == status.job_id
    is_same_lineage = get_lineage_id(info.job_id) == get_lineage_id(status.job_id or "")
    return is_same_lineage and digest_checksums(info.checksums) == status.last_step.digest


def _find_source(directory: Path, status: LauncherStatus) -> _Source:
    """Raises StorageError unless `directory` or the job's store has the last saved step."""
    try:
        info = export.read_head_info([directory])
        if _is_last_step(info, status):
            return _Source(info, (f"--data-dir={directory}",))
        problem = f"{directory} has another state, of step {info.step} of job {info.job_id}"
    except (ConfigurationError, StorageError) as error:
        problem = str(error)
    if url := status.sealed_url:
        info = describe_upload(find_upload(url, status.saved_step), is_weights_only=False)
        if _is_last_step(info, status):
            return _Source(info, (f"--checkpoint-url={url}", f"--step={info.step}"))
    raise StorageError(f"no source has step {status.saved_step} of job {status.job_id}: {problem}")


async def _write_export(settings: LauncherSettings, source: _Source, output: Path) -> int:
    """Return the exit code of the exporter. Raises StorageError or OSError."""
    unverified, expected = output.with_name(f".{output.name}.unverified"), source.info
    with suppress(FileNotFoundError):
        shutil.rmtree(unverified)
    arguments = [*source.arguments, f"--output={unverified}"]
    if exit_code := await run_export(
        settings, arguments, lambda line: line.replace(unverified.name, output.name)
    ):
        return exit_code
    info = find_any_rank_info(unverified)
    identity = (expected.job_id, expected.step, expected.checksums)
    if info is None or (info.job_id, info.step, info.checksums) != identity:
        raise StorageError(f"{unverified} does not have the state of step {expected.step}")
    if ranks := list_incomplete_ranks(unverified, info):
        raise StorageError(f"{unverified} has no complete files of the ranks {ranks}")
    unverified.rename(output)
    files.sync_directory(output.parent)
    return ExitCode.SUCCESS


async def export_final_step(
    settings: LauncherSettings, status: LauncherStatus, outcome: str
) -> None:
    """Raises CommandError or ConfigurationError, whose message starts with the job's `outcome`."""
    assert settings.export_directory is not None and settings.data_directory is not None
    default_output = output = settings.export_directory / f"final-step-{status.saved_step}"
    try:
        source = _find_source(settings.data_directory, status)
        job_id = stored_id = source.info.job_id
        if export.is_output_occupied(output):
            stored_id = stored.job_id if (stored := find_any_rank_info(output)) else ""
        if get_lineage_id(stored_id) != get_lineage_id(job_id):
            # The scheduler may wipe the data directory, so the result is stored before the error.
            output = output.with_name(f"{output.name}-{job_id}")
        if output.exists():
            export.rename_abandoned_export(output, source.info, requires_all_ranks=True)
        is_exported = export.is_output_occupied(output)
        if is_exported and not (
            (info := find_any_rank_info(output)) and _is_last_step(info, status)
        ):
            raise StorageError("it exists, and has another state")
        exit_code = 0 if is_exported else await _write_export(settings, source, output)
    except (OSError, ConfigurationError, StorageError) as error:
        message = f"the job {outcome}, but the export to {output} failed: {error}"
        raise CommandError(message, ExitCode.STORAGE) from error
    if exit_code:
        message = f"the job {outcome}, but the export to {output} failed"
        raise CommandError(message, max(exit_code, ExitCode.FAILURE))
    if get_lineage_id(stored_id) != get_lineage_id(job_id):
        raise ConfigurationError(
            f"the job {outcome}, but {default_output} is not an export of job {job_id}; "
            f"its final step is in {output}"
        )
