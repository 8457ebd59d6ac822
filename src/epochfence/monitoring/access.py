"""The dashboard's read-only credential and its certificate."""

import hmac
import ssl
from pathlib import Path
from typing import NoReturn

from epochfence.errors import ConfigurationError


def derive_read_only_credential(token: str) -> str:
    """The result reveals neither `token` nor the handshake's key."""
    return hmac.digest(token.encode(), b"epochfence read-only", "sha256").hex()


def load_tls_context(
    certificate_file: Path | None, key_file: Path | None, has_http: bool
) -> ssl.SSLContext | None:
    """Return None if neither file is given. Raises ConfigurationError."""
    if certificate_file is None and key_file is None:
        return None
    if certificate_file is None:
        raise ConfigurationError("--http-key needs --http-cert")
    if not has_http:
        raise ConfigurationError("--http-cert needs --http")

    def refuse_passphrase() -> NoReturn:  # OpenSSL would prompt on the terminal.
        raise OSError("the private key is encrypted")

    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(certificate_file, key_file, refuse_passphrase)
    except OSError as error:
        raise ConfigurationError(
            f"cannot load a PEM certificate from --http-cert={certificate_file} and its private "
            f"key from {f'--http-key={key_file}' if key_file else 'the same file'}: {error}"
        ) from error
    return context
