"""Renames the exports of abandoned steps, which would otherwise look like a job's newest ones."""

import logging
import re
import uuid
from collections.abc import Mapping
from pathlib import Path

from epochfence.checkpoint.file import find_any_rank_info
from epochfence.checkpoint.info import ExportInfo
from epochfence.protocol.records import get_lineage_id

logger = logging.getLogger(__name__)
_CURRENT_NAME = re.compile(r"(?:step|weights)-(?:r\d+-)?\d{10,}|final-step-\d+(?:-[\w-]+)?")


def mark_abandoned(output: Path, reason: str) -> None:
    abandoned = output.rename(output.with_name(f"abandoned-{output.name}-{uuid.uuid4().hex[:8]}"))
    logger.warning("%s had %s, and is now %s", output, reason, abandoned)


def list_current_exports(directory: Path) -> dict[Path, ExportInfo]:
    """Return the periodic and final exports in `directory`."""
    paths = (path for path in directory.iterdir() if _CURRENT_NAME.fullmatch(path.name))
    return {path: info for path in paths if (info := find_any_rank_info(path))}


def _get_id_number(job_id: str) -> int:
    return int(job_id.removeprefix(get_lineage_id(job_id)).removeprefix("-r") or 0)


def rename_later_exports(
    exports: Mapping[Path, ExportInfo], job_id: str, parent_job_id: str | None, saved_step: int
) -> None:
    """`exports` must have been listed before job `job_id` saved `saved_step`.

    Those from before a rollback keep their names, since the operator has chosen to leave them.
    """
    for path, info in exports.items():
        if parent_job_id and _get_id_number(info.job_id) <= _get_id_number(parent_job_id):
            continue
        is_later = get_lineage_id(info.job_id) == get_lineage_id(job_id) and info.step > saved_step
        if is_later and find_any_rank_info(path) == info:  # The job may have replaced it since.
            mark_abandoned(path, f"a step that job {job_id} has abandoned")
