"""Checks that the directories of a stopped job hold what a cold start needs."""

from contextlib import ExitStack, closing, suppress
from pathlib import Path

from epochfence.checkpoint.stopped_job import StoppedJob, open_stopped_job
from epochfence.errors import ConfigurationError, StorageError
from epochfence.healing.fetcher import Fetcher
from epochfence.state.manifest import Manifest


def _find_complete_manifest(fetcher: Fetcher, checksum: str) -> Manifest | None:
    """Return the object's manifest if each of its chunks is in a file."""
    manifest = fetcher.read_local_manifest(checksum)
    is_complete = manifest and len(fetcher.find_local_chunks(manifest)) == manifest.chunk_count
    return manifest if is_complete else None


def _can_rebuild_rank(job: StoppedJob, rank: int) -> bool:
    checksum, update_checksum = job.value.checksums[rank], job.value.update_checksums[rank]
    with closing(Fetcher("", job.stores[rank])) as fetcher:
        while not _find_complete_manifest(fetcher, checksum):
            update = _find_complete_manifest(fetcher, update_checksum)
            if update is None or update.link is None:
                return False
            checksum, update_checksum = update.link.base_checksum, update.link.previous_checksum
    return True


def check_resumable(directory: Path, saved_step: int) -> None:
    """Raise StorageError unless `directory` has the files of `saved_step`. Reads no chunk."""
    try:
        with ExitStack() as stack:
            job = open_stopped_job([directory], stack)
            if job.value.step < saved_step:
                raise StorageError(f"its last saved step is {job.value.step}")
            for rank in range(len(job.value.checksums)):
                if not _can_rebuild_rank(job, rank):
                    raise StorageError(f"stripes of rank {rank} are absent or unreadable")
    except (OSError, ConfigurationError, StorageError) as error:
        raise StorageError(
            f"the job cannot resume at saved step {saved_step} from {directory}: {error}"
        ) from error


def find_stored_step(directory: Path) -> tuple[str, int] | None:
    """Return the full id and the last saved step of the job in `directory`. Raises StorageError."""
    with suppress(ConfigurationError), ExitStack() as stack:
        job = open_stopped_job([directory], stack)
        return job.epoch.job.full_id, job.value.step
    return None
