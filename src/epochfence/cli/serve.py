"""`epochfence serve`: the quorum service."""

import gc
import os
import threading
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from epochfence.cli import options
from epochfence.cli.job_options import JobOptions, add_job_options, create_quorum_settings
from epochfence.errors import ConfigurationError

if TYPE_CHECKING:
    from ssl import SSLContext

    from epochfence.protocol.records import Address
    from epochfence.quorum.server import QuorumServer
    from epochfence.quorum.service import StandbySettings

GC_THRESHOLD = 100_000
"""With the default of 700, collections take a sixth of the time in which all groups reconnect."""


def _create_standby_settings(
    listen: "Address", quorum: str | None, advertise_host: str | None, token: str
) -> "StandbySettings":
    from epochfence.group.dialer import LocalHostFinder
    from epochfence.protocol.records import parse_address, parse_addresses
    from epochfence.quorum.service import StandbySettings

    addresses = () if quorum is None else parse_addresses(quorum)
    host = advertise_host or listen.host
    is_wildcard = host in ("0.0.0.0", "::")
    if is_wildcard and not addresses:
        raise ConfigurationError(f"a standby on {listen} needs --quorum or --advertise-host")
    host = LocalHostFinder(addresses, token, None if is_wildcard else host).wait_for_host()
    return StandbySettings(parse_address(f"{host}:{listen.port}"), addresses)


@add_job_options
def run_service(
    data_directory: Annotated[
        Path, typer.Option("--data-dir", help="Directory of the service's log.")
    ],
    groups: Annotated[
        int | None, typer.Option(help="The number of replica groups. A standby needs none.")
    ] = None,
    is_standby: Annotated[
        bool,
        typer.Option("--standby", help="Take over only when the groups have lost their service."),
    ] = False,
    quorum: options.OptionalQuorumOption = None,
    advertise_host: Annotated[
        str | None,
        typer.Option(
            envvar="EPOCHFENCE_ADVERTISE_HOST",
            help="A standby's address for the members. Default: from --listen, or the route to "
            "--quorum.",
        ),
    ] = None,
    listen: Annotated[
        str, typer.Option(metavar="HOST:PORT", help="Listening address. Port 0 picks a free port.")
    ] = "127.0.0.1:29510",
    run_id: Annotated[
        str | None,
        typer.Option(
            help="Refuse the members and launchers of other runs. Required on a non-loopback "
            "address. Default: EPOCHFENCE_RUN_ID, the scheduler's job id, or a digest of the path "
            "of --data-dir."
        ),
    ] = None,
    http: options.HttpOption = None,
    certificate_file: options.HttpCertificateOption = None,
    key_file: options.HttpKeyOption = None,
    allows_cleartext: options.HttpCleartextOption = False,
    history_directory: options.HistoryDirectoryOption = None,
    token_file: options.TokenFileOption = None,
    log_format: options.LogFormatOption = options.LogFormat.TEXT,
    is_supervised: Annotated[bool, typer.Option("--supervised", hidden=True)] = False,
    *,
    job_options: JobOptions,
) -> None:
    """Run the quorum service until SIGTERM or SIGINT."""
    gc.set_threshold(0)  # A collection during the imports would delay a restart by 20 ms.
    from epochfence.monitoring.access import load_tls_context
    from epochfence.monitoring.logs import configure_logging
    from epochfence.protocol.records import parse_address
    from epochfence.transport.credentials import (
        derive_run_id,
        find_run_id,
        is_derived_run_id,
        stretch_secret,
    )
    from epochfence.transport.handshake import load_token
    from epochfence.transport.sockets import create_listener, is_loopback, is_loopback_alias

    if groups is None and not is_standby:
        raise ConfigurationError("--groups is required without --standby")
    settings = create_quorum_settings(1 if groups is None else groups, job_options)
    address = parse_address(listen)
    token = load_token(token_file=token_file)
    if token:  # scrypt releases the GIL, so its 50 ms overlap with the imports.
        threading.Thread(target=stretch_secret, args=(token.encode(),)).start()
    standby = (
        _create_standby_settings(address, quorum, advertise_host, token) if is_standby else None
    )
    http_address = None if http is None else parse_address(http)
    tls_context = load_tls_context(certificate_file, key_file, http_address, allows_cleartext)
    configure_logging(log_format.value)
    if is_standby:  # Without --run-id, it inherits its service's, even in another allocation.
        run_id = find_run_id(run_id, {}) or None
    else:
        run_id = find_run_id(run_id, os.environ) or derive_run_id(data_directory)
    # This machine reaches such a name on loopback, and its peers on another interface.
    host = "0.0.0.0" if is_loopback_alias(address.host, token) else address.host
    # The groups' retry delays and TCP handshakes overlap with the imports and the log's check.
    with create_listener(host, [address.port], token) as listener:
        # A path identifies a directory only on one machine.
        if is_derived_run_id(run_id) and not is_loopback(listener.getsockname()[0]):
            raise ConfigurationError(
                f"listening on the non-loopback address {address} requires a run id, or this "
                "service could take over another run's job; pass one unique --run-id to the "
                "service and all launchers of this run, or set EPOCHFENCE_RUN_ID for them"
            )
        import uvloop

        from epochfence.quorum.server import QuorumServer

        server = QuorumServer(
            settings, listener, data_directory, token, history_directory, standby, run_id
        )
        gc.freeze()
        gc.set_threshold(GC_THRESHOLD, 1, 1)
        uvloop.run(_serve_until_signal(server, is_supervised, http_address, token, tls_context))


async def _serve_until_signal(
    server: "QuorumServer",
    is_supervised: bool,
    http_address: "Address | None",
    token: str,
    tls_context: "SSLContext | None",
) -> None:
    import asyncio
    from contextlib import AsyncExitStack, suppress

    from epochfence.launcher.rendezvous import LauncherState, RendezvousServer
    from epochfence.launcher.shutdown import cancel_on_signal
    from epochfence.transport.handshake import Channel

    rendezvous = RendezvousServer(server.report_refusal)
    server.channel_handlers[Channel.RENDEZVOUS] = rendezvous.attach_launcher
    server.tunnel_handlers[LauncherState] = rendezvous.attach_tunnel
    async with AsyncExitStack() as stack:
        lines = [f"listening on {server.address}"]
        if http_address is not None:
            from epochfence.monitoring.http import serve_http

            dashboard = serve_http(
                server.get_status, http_address, token, tls_context, server.report_refusal
            )
            scheme = "https" if tls_context else "http"
            lines.append(f"dashboard on {scheme}://{await stack.enter_async_context(dashboard)}")
        serving = asyncio.create_task(server.serve_forever())
        stack.enter_context(
            cancel_on_signal(
                serving,
                server.get_status,
                server.fetch_peer_infos,
                server.start_shutdown,
                is_supervised=is_supervised,
            )
        )
        print("\n".join(lines), flush=True)
        with suppress(asyncio.CancelledError):
            await serving
