"""What the warm-up check remembers across restarts. Losing it only repeats or skips a check."""

import logging
from pathlib import Path

import msgspec

from epochfence.rank.warmup_check.samples import ResultSample

logger = logging.getLogger(__name__)
FILE_NAME = "warmup-check.json"
FORMAT_VERSION = 2


class CheckRecord(msgspec.Struct, frozen=True):
    program_digest: str = ""
    """The digest of the program that the other fields describe."""
    refusal: str = ""
    """Why this program was refused. A stalled job would admit its restart without a check."""
    first_repetition: ResultSample | None = None
    """The first result of a new process whose repetitions varied without a direction."""
    is_noisy: bool = False
    """Two new processes have computed different results from the same inputs."""
    do_members_differ: bool = False
    """A probe has shown noise or a dependence on the group, so another one would only cost time."""
    has_matching_warmups: bool = False
    """A warm-up has had the result of a step, so a step may serve as a warm-up's repetition."""
    format: int = FORMAT_VERSION


def read_record(path: Path) -> CheckRecord:
    """Return an empty record unless `path` has a valid one."""
    try:
        record = msgspec.json.decode(path.read_bytes(), type=CheckRecord)
    except (OSError, ValueError, msgspec.DecodeError):
        return CheckRecord()
    return record if record.format == FORMAT_VERSION else CheckRecord()


def write_record(path: Path, record: CheckRecord) -> None:
    try:
        path.touch(0o600)
        path.write_bytes(msgspec.json.encode(record))
    except OSError as error:
        logger.info("cannot write %s: %s", path, error)
