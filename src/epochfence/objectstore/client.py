"""The operations that a job needs of a store. Each blocks, and raises StoreError if it fails."""

import os
import re
import uuid
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from datetime import timedelta
from functools import partial
from pathlib import Path
from threading import Event
from typing import Any, Protocol, TypeVar

from epochfence.errors import StorageError
from epochfence.objectstore.timeouts import MAX_TIMEOUT_FACTOR, get_request_runner
from epochfence.protocol.uploads import normalize_store_url
from epochfence.system.mounts import find_absent_mount

MAX_RETRY_COUNT = 2
MAX_ERROR_LENGTH = 300
MIN_SECRET_LENGTH = 4
_SECRET_VARIABLE = re.compile(r"(AWS|GOOGLE)_.*(KEY|KEY_ID|TOKEN|SECRET).*")
_ENDPOINT_VARIABLES = ("AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3")
_WORD_VARIABLES = ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN", "AWS_REGION")
_Result = TypeVar("_Result")


class StoreError(StorageError):
    """A store is unreachable, has refused a request, or has returned corrupt data."""


class ObjectStore(Protocol):
    """Thread-safe. A write is atomic, and durable when it returns."""

    url: str

    def read_object(self, key: str) -> bytes | None:
        """Return None if the object does not exist."""

    def write_object(self, key: str, data: bytes) -> None: ...

    def create_object(self, key: str, data: bytes) -> bool:
        """Return False, and write nothing, if the object exists."""

    def list_names(self, prefix: str) -> list[str]:
        """Return the names of the objects and prefixes directly below `prefix`."""

    def delete_objects(self, keys: Sequence[str]) -> None:
        """An object that does not exist is no error."""

    def delete_prefix(self, prefix: str) -> None: ...


def describe_error(error: BaseException) -> str:
    """Omit the response's body, in which S3 repeats the key id and the session token."""
    text = str(error)
    summary = re.split(r"[<\n]", text, maxsplit=1)[0].rstrip(": ")
    if code := re.search(r"<Code>(\w+)</Code>", text):
        summary += f": {code[1]}"
    elif "InvalidCertificate(" in text:
        reason = re.findall(r"InvalidCertificate\((?:\s*Other\w*\()*\s*(\w*)", text)[0]
        summary += f": invalid certificate ({reason}); set SSL_CERT_FILE for a private authority"
    elif causes := re.findall(r'(?:message|error): "([^"\n]*)"', text.partition("HttpError {")[2]):
        summary += f": {causes[-1]}"
    summary = re.sub(r"(?<=://)[^/@\s]*@|\?\S*", "", summary)
    for name, value in os.environ.items():
        if _SECRET_VARIABLE.fullmatch(name) and len(value) >= MIN_SECRET_LENGTH:
            summary = summary.replace(value, f"${name}")
    return summary if len(summary) <= MAX_ERROR_LENGTH else f"...{summary[-MAX_ERROR_LENGTH:]}"


@contextmanager
def _translate_errors(url: str) -> Iterator[None]:
    try:
        yield
    except Exception as error:
        # The cause is dropped, since a traceback would print its unredacted text.
        raise StoreError(f"cannot access {url}: {describe_error(error)}") from None
    except BaseException as error:
        # A panic of the library would end the calling thread without an answer to its request.
        if type(error).__name__ != "PanicException":
            raise
        raise StoreError(
            f"cannot access {url}: the client library has failed, which a malformed endpoint or "
            f"credential can cause: {describe_error(error)}"
        ) from None


def _is_http_allowed() -> bool:
    return os.environ.get("AWS_ALLOW_HTTP", "").lower() in ("1", "true", "on", "yes", "y")


def _check_s3_environment() -> None:
    """Raises ValueError, which names a variable but omits its value."""
    for name in (*_WORD_VARIABLES, *_ENDPOINT_VARIABLES):
        if re.search(r"^\s|\s$|\n", os.environ.get(name, "")):
            raise ValueError(f"{name} contains whitespace at an end, or a newline")
    for name in os.environ.keys() & _ENDPOINT_VARIABLES:
        scheme = os.environ[name].partition("://")[0].lower()
        if scheme not in ("http", "https"):
            raise ValueError(f"{name} must start with https:// or http://")
        if scheme == "http" and not _is_http_allowed():
            raise ValueError(f"{name} starts with http://, which needs AWS_ALLOW_HTTP=true")


def _sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _create_directory(directory: Path) -> None:
    if not directory.is_dir():
        _create_directory(directory.parent)
        directory.mkdir(0o700, exist_ok=True)
        _sync_directory(directory.parent)


class DirectoryStore:
    """A shared directory. The library's LocalStore is not used, since it syncs no write."""

    def __init__(self, url: str) -> None:
        self.url, self._root = url, Path(url.removeprefix("file://"))

    def _check_parent(self) -> None:
        """An absent mount would look like the empty store of a new job."""
        if not self._root.parent.is_dir():
            raise NotADirectoryError(
                f"its parent directory {self._root.parent} does not exist; mount its file system, "
                "or create that directory"
            )
        is_in_use = any(os.path.exists(self._root / name) for name in ("index", "local"))
        if is_in_use or not (mount_point := find_absent_mount(self._root)):
            return
        text = f"/etc/fstab lists {mount_point}, which is not mounted; mount it, or create"
        if mount_point == self._root.resolve():
            raise NotADirectoryError(f"{text} {self._root / 'local'} to use the local disk")
        if not self._root.exists():
            raise NotADirectoryError(f"{text} {self._root} to use the local disk")

    @contextmanager
    def _write_temporary_file(self, path: Path, data: bytes) -> Iterator[Path]:
        self._check_parent()
        _create_directory(path.parent)
        temporary = path.with_name(f".{path.name}.{uuid.uuid4().hex}")
        try:
            with open(os.open(temporary, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                file.write(data)
                file.flush()
                os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            yield temporary
        finally:
            temporary.unlink(missing_ok=True)
        _sync_directory(path.parent)

    def read_object(self, key: str) -> bytes | None:
        with _translate_errors(self.url), suppress(FileNotFoundError):
            return (self._root / key).read_bytes()
        return None

    def write_object(self, key: str, data: bytes) -> None:
        path = self._root / key
        with _translate_errors(self.url), self._write_temporary_file(path, data) as temporary:
            temporary.replace(path)

    def create_object(self, key: str, data: bytes) -> bool:
        path = self._root / key
        with _translate_errors(self.url), self._write_temporary_file(path, data) as temporary:
            try:
                os.link(temporary, path)  # Unlike a lock, it is atomic on every network mount.
            except FileExistsError:
                return False
        return True

    def list_names(self, prefix: str) -> list[str]:
        with _translate_errors(self.url), suppress(FileNotFoundError):
            self._check_parent()
            return [name for name in os.listdir(self._root / prefix) if not name.startswith(".")]
        return []

    def delete_objects(self, keys: Sequence[str]) -> None:
        with _translate_errors(self.url):
            for key in keys:
                (self._root / key).unlink(missing_ok=True)

    def delete_prefix(self, prefix: str) -> None:
        with _translate_errors(self.url):
            for directory, _, names in os.walk(self._root / prefix, topdown=False):
                for name in names:
                    Path(directory, name).unlink(missing_ok=True)
                with suppress(FileNotFoundError):
                    os.rmdir(directory)


class BucketStore:
    """S3 or Google Cloud Storage. The library reads credentials and endpoints from os.environ."""

    def __init__(self, url: str, timeout_seconds: float) -> None:
        from obstore.store import GCSStore, S3Store

        self.url = url
        scheme, _, location = url.partition("://")
        bucket, _, prefix = location.partition("/")
        timeout = timedelta(seconds=timeout_seconds)
        options: dict[str, Any] = {
            "prefix": prefix or None,
            "client_options": {"timeout": MAX_TIMEOUT_FACTOR * timeout},
            "retry_config": {"max_retries": MAX_RETRY_COUNT, "retry_timeout": timeout},
        }
        if _is_http_allowed():
            options["client_options"]["allow_http"] = True
        with _translate_errors(url):
            if scheme == "s3":
                _check_s3_environment()
            self._store = (S3Store if scheme == "s3" else GCSStore)(bucket, **options)

    def read_object(self, key: str) -> bytes | None:
        with _translate_errors(self.url), suppress(FileNotFoundError):
            return bytes(self._store.get(key).bytes())
        return None

    def write_object(self, key: str, data: bytes) -> None:
        with _translate_errors(self.url):
            # An interrupted multipart upload would leave parts that no listing shows.
            self._store.put(key, data, use_multipart=False)

    def create_object(self, key: str, data: bytes) -> bool:
        from obstore.exceptions import AlreadyExistsError

        with _translate_errors(self.url):
            try:
                self._store.put(key, data, mode="create")
            except AlreadyExistsError:
                return False
        return True

    def list_names(self, prefix: str) -> list[str]:
        with _translate_errors(self.url):
            listing = self._store.list_with_delimiter(prefix)
        paths = [*listing["common_prefixes"], *(each["path"] for each in listing["objects"])]
        return [path.rpartition("/")[2] for path in paths]

    def delete_objects(self, keys: Sequence[str]) -> None:
        if keys:
            with _translate_errors(self.url), suppress(FileNotFoundError):
                self._store.delete(list(keys))

    def delete_prefix(self, prefix: str) -> None:
        with _translate_errors(self.url):
            keys = [each["path"] for batch in self._store.list(prefix) for each in batch]
        self.delete_objects(keys)


class TimedStore:
    def __init__(self, store: ObjectStore, timeout_seconds: float, cancelled: Event) -> None:
        self.url, self._store, self._cancelled = store.url, store, cancelled
        self._runner = get_request_runner(store.url, timeout_seconds)

    def _run_request(self, request: Callable[[], _Result]) -> _Result:
        try:
            return self._runner.run_request(request, self._cancelled)
        except (TimeoutError, RuntimeError) as error:
            raise StoreError(f"cannot access {self.url}: {error}") from None

    def read_object(self, key: str) -> bytes | None:
        return self._run_request(partial(self._store.read_object, key))

    def write_object(self, key: str, data: bytes) -> None:
        self._run_request(partial(self._store.write_object, key, data))

    def create_object(self, key: str, data: bytes) -> bool:
        return self._run_request(partial(self._store.create_object, key, data))

    def list_names(self, prefix: str) -> list[str]:
        return self._run_request(partial(self._store.list_names, prefix))

    def delete_objects(self, keys: Sequence[str]) -> None:
        self._run_request(partial(self._store.delete_objects, keys))

    def delete_prefix(self, prefix: str) -> None:
        self._store.delete_prefix(prefix)  # It has any number of requests, and nothing awaits it.


def open_store(url: str, timeout_seconds: float, cancelled: Event | None = None) -> ObjectStore:
    """A request is repeated twice if it fails, or has no answer for at least `timeout_seconds`."""
    url = normalize_store_url(url)
    store = DirectoryStore(url) if url.startswith("file:") else BucketStore(url, timeout_seconds)
    return TimedStore(store, timeout_seconds, cancelled or Event())
