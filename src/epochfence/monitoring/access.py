"""The dashboard's read-only credential and its certificate."""

import ssl
from pathlib import Path
from typing import NoReturn

from epochfence.errors import ConfigurationError
from epochfence.protocol.records import Address
from epochfence.transport.credentials import derive_key
from epochfence.transport.sockets import is_loopback


def derive_read_only_credential(token: str) -> str:
    return derive_key(token, b"epochfence read-only").hex()


def load_tls_context(
    certificate_file: Path | None,
    key_file: Path | None,
    address: Address | None,
    allows_cleartext: bool,
) -> ssl.SSLContext | None:
    """Return None if neither file is given. Raises ConfigurationError."""
    if certificate_file is None and key_file is None:
        if address and not (allows_cleartext or is_loopback(address.host)):
            raise ConfigurationError(
                f"--http={address} is no loopback address, so its clients would send the read-only "
                "credential in cleartext; pass --http-cert, or --http-cleartext on a trusted "
                "network"
            )
        return None
    if certificate_file is None:
        raise ConfigurationError("--http-key needs --http-cert")
    if address is None:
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
