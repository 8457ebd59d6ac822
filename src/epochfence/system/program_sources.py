"""Identifies the running program by its command line and its uninstalled source files."""

import sys
import sysconfig
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from xxhash import xxh3_64_hexdigest

_STANDARD_LIBRARY = sysconfig.get_path("stdlib")


def is_program_module(name: str) -> bool:
    path = getattr(sys.modules.get(name), "__file__", None) or _STANDARD_LIBRARY
    is_installed = not {"site-packages", "dist-packages"}.isdisjoint(path.split("/"))
    return name == "__main__" or not (is_installed or path.startswith(_STANDARD_LIBRARY))


def compute_file_digest(path: str) -> str | None:
    with suppress(OSError):
        return xxh3_64_hexdigest(Path(path).read_bytes()) if Path(path).is_file() else None
    return None


def compute_source_digests() -> dict[str, str | None]:
    """Return the digest of each imported source file of the program, by its path."""
    names = (name for name in list(sys.modules) if name.partition(".")[0] != "epochfence")
    paths = {n: getattr(sys.modules.get(n), "__dict__", {}).get("__file__") for n in names}
    return {
        path: compute_file_digest(path)
        for name, path in paths.items()
        if isinstance(path, str) and path.endswith(".py") and is_program_module(name)
    }


def compute_program_digest(environment: Mapping[str, str]) -> str:
    """Return a digest of the arguments, the sources' contents and `environment`."""
    sources = sorted(map(str, compute_source_digests().values()))
    parts = (sys.orig_argv[1:], sources, sorted(environment.items()))
    return xxh3_64_hexdigest(ascii(parts).encode())
