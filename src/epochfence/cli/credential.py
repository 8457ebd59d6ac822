"""`epochfence credential`: the read-only credential of the dashboard and the metrics."""

from epochfence.cli import options
from epochfence.errors import ConfigurationError


def print_credential(token_file: options.TokenFileOption = None) -> None:
    """Print the read-only credential for the dashboard and the metrics."""
    from epochfence.monitoring.access import derive_read_only_credential
    from epochfence.transport.handshake import load_token

    if not (token := load_token(token_file=token_file)):
        raise ConfigurationError(
            "the credential is derived from the job's token; pass --token-file, or set "
            "EPOCHFENCE_TOKEN or EPOCHFENCE_TOKEN_FILE"
        )
    print(derive_read_only_credential(token))
