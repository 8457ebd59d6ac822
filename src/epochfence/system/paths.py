"""Validates the paths that users pass."""

import os
import re
from pathlib import Path

from epochfence.errors import ConfigurationError

_URL_PREFIX = re.compile(r"[A-Za-z][A-Za-z0-9+.:-]*:/")
"""One slash suffices, since `Path("s3://bucket")` has already dropped the other."""


def parse_local_path(value: str | os.PathLike[str], parameter_name: str) -> Path:
    """Raises ConfigurationError for a URL, which `Path` would treat as a relative path."""
    if _URL_PREFIX.match(text := os.fspath(value)):
        raise ConfigurationError(
            f"{parameter_name}={text!r} is a URL, but only file system paths are supported; "
            "pass a path on a local or mounted file system"
        )
    return Path(text)
