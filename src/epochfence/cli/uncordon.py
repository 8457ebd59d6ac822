"""`epochfence uncordon`: return a machine to the pool."""

from epochfence.cli import options
from epochfence.cli.cordon import HostArgument, TimeoutOption, execute_cordon


def uncordon_machine(
    quorum: options.QuorumOption,
    host: HostArgument,
    timeout: TimeoutOption = 120.0,
    token_file: options.TokenFileOption = None,
) -> None:
    """Return a cordoned machine to the pool as a spare."""
    from epochfence.protocol.pool import CordonMachine

    print(execute_cordon(quorum, token_file, CordonMachine(host, False), timeout))
