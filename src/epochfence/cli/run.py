"""`epochfence run`: start, supervise and restart members."""

import dataclasses
import os
import shutil
import tempfile
import time
from pathlib import Path
from typing import Annotated

import typer

from epochfence.cli import options
from epochfence.cli.job_options import JobOptions, add_job_options, format_job_options
from epochfence.errors import ConfigurationError
from epochfence.launcher.placement import LauncherPosition, detect_position, find_standby_index
from epochfence.launcher.settings import (
    LauncherSettings,
    PoolSettings,
    PrefixMode,
    RestartScope,
    ServiceSettings,
)


def _choose_position(index: int | None, count: int | None, has_quorum: bool) -> LauncherPosition:
    if index is not None:
        position = LauncherPosition(index, count)
    elif position_from_scheduler := detect_position(os.environ):
        position = position_from_scheduler
        position = position if count is None else dataclasses.replace(position, count=count)
    elif count in (None, 1):
        return LauncherPosition()
    else:
        raise ConfigurationError("--launcher-count needs --launcher-index or a scheduler")
    if has_quorum:
        return position
    if position.index > 0:
        raise ConfigurationError(
            f"this is launcher {position.index} (from {position.source}), so it needs --quorum; "
            "pass --launcher-index 0 for a job of its own"
        )
    if count not in (None, 1):
        raise ConfigurationError(
            f"--launcher-count={count} needs --quorum on every launcher; on launcher 0, pass the "
            "address at which the others reach --listen"
        )
    return LauncherPosition()


def _validate_member_count(member_count: int, group_size: int) -> None:
    if max(member_count, group_size) % min(member_count, group_size):
        raise ConfigurationError(
            f"--members-per-machine={member_count} is neither a divisor nor a multiple of "
            f"--group-size={group_size}"
        )


def _validate_program(program: str) -> None:
    if shutil.which(program) is not None:
        return
    hint = ""
    if " " in program and not os.path.exists(program):
        hint = "; pass the command's arguments separately, without quotes around them all"
    elif program.endswith(".py"):
        hint = f"; for a script, use `-- python {program}`"
    raise ConfigurationError(f"cannot start {program!r}: not found, or not executable{hint}")


def _create_run_directory(parent: Path) -> Path:
    parent.mkdir(parents=True, exist_ok=True)
    return Path(tempfile.mkdtemp(prefix=time.strftime("run-%Y%m%d-%H%M%S-"), dir=parent))


@add_job_options
def run_members(
    command: Annotated[list[str], typer.Argument(metavar="-- COMMAND", help="A member's command.")],
    groups: Annotated[
        int | None,
        typer.Option(min=1, help="Replica groups of the job. Default: the service's, or 1."),
    ] = None,
    group_size: Annotated[
        int, typer.Option(min=1, envvar="EPOCHFENCE_GROUP_SIZE", help="Ranks in each group.")
    ] = 1,
    quorum: options.OptionalQuorumOption = None,
    data_directory: Annotated[
        Path | None,
        typer.Option(
            "--data-dir",
            envvar="EPOCHFENCE_DATA_DIR",
            help="Stores or resumes the job. A whole job defaults to a new one in ./.epochfence.",
        ),
    ] = None,
    selected_groups: Annotated[
        list[int] | None,
        typer.Option(
            "--group", envvar="EPOCHFENCE_GROUP", help="Run only this group. May be repeated."
        ),
    ] = None,
    launcher_index: Annotated[
        int | None,
        typer.Option(min=0, help="This launcher's index. Default: from the scheduler."),
    ] = None,
    launcher_count: Annotated[
        int | None,
        typer.Option(min=1, help="The job's launchers. Default: from the scheduler, or --groups."),
    ] = None,
    is_pool: Annotated[
        bool,
        typer.Option("--pool", help="Let the job give this machine a position, or keep it spare."),
    ] = False,
    members_per_machine: Annotated[
        int | None,
        typer.Option(min=1, help="Members per launcher. Default in a pool: --group-size."),
    ] = None,
    health_check: Annotated[
        str | None,
        typer.Option(metavar="COMMAND", help="The pool cordons this machine while this fails."),
    ] = None,
    health_check_interval: Annotated[
        float, typer.Option(metavar="SECONDS", help="Time between two runs of --health-check.")
    ] = PoolSettings.health_check_interval,
    failure_domain: Annotated[
        str | None,
        typer.Option(
            envvar="EPOCHFENCE_FAILURE_DOMAIN",
            metavar="SITE/RACK",
            help="What fails together with this machine, from the widest to the narrowest.",
        ),
    ] = None,
    advertise_host: Annotated[
        str | None,
        typer.Option(
            envvar="EPOCHFENCE_ADVERTISE_HOST", help="This machine's address for its peers."
        ),
    ] = None,
    interfaces: Annotated[
        str | None,
        typer.Option(
            envvar="EPOCHFENCE_INTERFACES",
            metavar="NAME,NAME,...",
            help="Network interfaces for the members of this machine, in turn.",
        ),
    ] = None,
    port_range: Annotated[
        str | None,
        typer.Option(
            envvar="EPOCHFENCE_PORT_RANGE",
            metavar="FIRST-LAST",
            help="Ports for the members and for MASTER_PORT.",
        ),
    ] = None,
    run_id: Annotated[
        str | None,
        typer.Option(help="Equal on all launchers of a run. Default: the scheduler's job id."),
    ] = None,
    restart_scope: Annotated[
        RestartScope,
        typer.Option(help="What a failure restarts. `rank` excludes torch.distributed."),
    ] = LauncherSettings.restart_scope,
    max_restarts: Annotated[
        int | None, typer.Option(min=0, help="The most restarts of one group. Default: no limit.")
    ] = None,
    allow_no_replica: Annotated[
        bool,
        typer.Option(
            "--allow-no-replica", help="Accept a program that exits without opening a Replica."
        ),
    ] = False,
    silence_timeout: Annotated[
        float, typer.Option(metavar="SECONDS", help="Silence after which a group is restarted.")
    ] = LauncherSettings.silence_timeout,
    connect_timeout: Annotated[
        float | None,
        typer.Option(
            envvar="EPOCHFENCE_CONNECT_TIMEOUT",
            metavar="SECONDS",
            help="How long the start of a stored job waits for a service. Default: no limit.",
        ),
    ] = None,
    drain_timeout: Annotated[
        float,
        typer.Option(
            metavar="SECONDS",
            help="Time from a signal to the kill. Repeats while a checkpoint advances.",
        ),
    ] = LauncherSettings.drain_timeout,
    prefix: Annotated[
        PrefixMode | None,
        typer.Option(help="Members' streams to label. Default: stderr, or none with JSON logs."),
    ] = None,
    export_directory: Annotated[
        Path | None, typer.Option("--export-dir", help="Export saved steps to this directory.")
    ] = None,
    export_interval: Annotated[
        float, typer.Option(metavar="SECONDS", help="Time between exports.")
    ] = LauncherSettings.export_interval,
    export_every: Annotated[
        int | None,
        typer.Option(min=1, max=2**62, metavar="STEPS", help="Steps between exports."),
    ] = None,
    export_weights_only: Annotated[
        bool, typer.Option("--export-weights-only", help="Periodic exports omit the optimizer.")
    ] = False,
    export_keep: Annotated[
        int, typer.Option(min=1, help="The periodic exports to retain.")
    ] = LauncherSettings.export_keep,
    history_directory: options.HistoryDirectoryOption = None,
    token_file: options.TokenFileOption = None,
    log_format: options.LogFormatOption = options.LogFormat.TEXT,
    listen: Annotated[
        str | None,
        typer.Option(
            metavar="HOST:PORT",
            help="Launcher 0 runs the service here, even with --quorum. Default: a loopback port.",
        ),
    ] = None,
    standbys: Annotated[
        int,
        typer.Option(min=0, max=7, help="This many machines run a standby of the quorum service."),
    ] = 2,
    http: options.HttpOption = None,
    certificate_file: options.HttpCertificateOption = None,
    key_file: options.HttpKeyOption = None,
    allows_cleartext: options.HttpCleartextOption = False,
    *,
    job_options: JobOptions,
) -> None:
    """Start, supervise and restart members, and a quorum service if none is given."""
    import asyncio
    import logging

    from epochfence.launcher.environment import find_stored_group_count
    from epochfence.launcher.job import Launcher
    from epochfence.launcher.process import create_event_loop
    from epochfence.member.settings import MAX_GROUP_SIZE, parse_port_range
    from epochfence.monitoring.access import load_tls_context
    from epochfence.monitoring.logs import LOG_FORMAT_VARIABLE, configure_logging
    from epochfence.protocol.failure_domains import parse_failure_domain
    from epochfence.protocol.limits import MAX_JOB_GROUP_COUNT, find_size_error
    from epochfence.protocol.member_settings import DEFAULT_DATA_DIRECTORY, get_default_directory
    from epochfence.protocol.records import Address, parse_address, parse_addresses
    from epochfence.transport.credentials import derive_run_id, find_run_id
    from epochfence.transport.handshake import load_token
    from epochfence.transport.interfaces import parse_interfaces

    configure_logging(log_format.value)
    _validate_program(command[0])
    if group_size > MAX_GROUP_SIZE:
        raise ConfigurationError(f"--group-size={group_size} is outside 1..{MAX_GROUP_SIZE}")
    if size_error := find_size_error(groups or 1, group_size):
        raise ConfigurationError(size_error)
    options.require_positive("--silence-timeout", silence_timeout)
    if connect_timeout is not None:
        options.require_positive("--connect-timeout", connect_timeout)
    options.require_positive("--drain-timeout", drain_timeout)
    options.require_positive("--export-interval", export_interval)
    default_exports = (LauncherSettings.export_interval, LauncherSettings.export_keep)
    if export_directory is None and (export_interval, export_keep) != default_exports:
        raise ConfigurationError("--export-interval and --export-keep need --export-dir")
    if export_directory is None and (export_every or export_weights_only):
        raise ConfigurationError("--export-every and --export-weights-only need --export-dir")
    if export_every and export_interval != LauncherSettings.export_interval:
        raise ConfigurationError("--export-interval and --export-every exclude each other")
    try:
        ports = None if port_range is None else parse_port_range(port_range)
    except ValueError as error:
        raise ConfigurationError(f"--port-range={port_range!r} is invalid: {error}") from error
    failure_domain = parse_failure_domain(failure_domain) if failure_domain else ""
    if interfaces:
        try:
            parse_interfaces(interfaces)
        except ValueError as error:
            raise ConfigurationError(f"--interfaces={interfaces!r} is invalid: {error}") from error
    token = load_token(token_file=token_file)
    run_id = find_run_id(run_id, os.environ)
    addresses = () if quorum is None else parse_addresses(quorum)
    if is_pool:
        members_per_machine = members_per_machine or group_size
        required = {"--quorum": addresses, "--data-dir": data_directory}
        if missing := [name for name, value in required.items() if not value]:
            raise ConfigurationError(f"--pool needs {' and '.join(missing)}")
        if selected_groups or launcher_count:
            raise ConfigurationError("--pool excludes --group and --launcher-count")
        if restart_scope is RestartScope.RANK and members_per_machine < group_size:
            raise ConfigurationError("in a pool, --restart-scope rank needs whole groups")
        options.require_positive("--health-check-interval", health_check_interval)
    elif health_check is not None:
        raise ConfigurationError("--health-check needs --pool")
    position = _choose_position(launcher_index, launcher_count, has_quorum=bool(addresses))
    if members_per_machine:
        _validate_member_count(members_per_machine, group_size)
        if selected_groups or not addresses:
            raise ConfigurationError("--members-per-machine needs --quorum, and excludes --group")
        position = dataclasses.replace(position, count=None, member_count=members_per_machine)
    has_service = quorum is None or listen is not None
    # The count of an existing service is not known yet, so any count must pass the checks.
    group_count = groups or (1 if has_service else MAX_JOB_GROUP_COUNT)
    service_options = format_job_options(group_count, job_options)
    if not has_service and (service_options or http or certificate_file or key_file):
        raise ConfigurationError(
            f"{[*service_options, '--http'][0]} configures a service, but --quorum names an "
            "existing one; pass it to `epochfence serve`"
        )

    if has_service and groups is None and any(selected_groups or ()):
        raise ConfigurationError(
            f"--group={max(selected_groups or (), key=abs)} selects a group, but the job has only "
            "group 0; set the number of groups with --groups, or join a job with --quorum"
        )

    service_options += [f"--log-format={log_format}"]
    service_options += [f"--history-dir={history_directory}"] if history_directory else []
    service = None
    if has_service and position.index == 0:
        listen_address = parse_address(listen or "127.0.0.1:0")
        http_address = None if http is None else parse_address(http)
        load_tls_context(certificate_file, key_file, http_address, allows_cleartext)
        service_options += [f"--http-cert={certificate_file}"] if certificate_file else []
        service_options += [f"--http-key={key_file}"] if key_file else []
        service_options += ["--http-cleartext"] if allows_cleartext else []
        root = service_root = data_directory
        if root is None or service_root is None:
            if addresses and position.count != 1:  # The other launchers know only this name.
                root = get_default_directory(addresses)
                service_root = _create_run_directory(root)
            else:
                root = service_root = data_directory = _create_run_directory(DEFAULT_DATA_DIRECTORY)
            message = "to resume this job, repeat the command with --data-dir %s"
            logging.getLogger(__name__).info(message, root)
        run_id = run_id or derive_run_id(root / "service")
        service_options += [f"--groups={group_count}", f"--run-id={run_id}"]
        service_options += [f"--data-dir={service_root / 'service'}"]
        service = ServiceSettings(listen_address, http_address, tuple(service_options))

    standby = pool = None
    index = find_standby_index(position, selected_groups or (), standbys) or 0
    if is_pool and index >= len(addresses):
        index = 0
    if is_pool or (index and not service):
        root = data_directory or get_default_directory(addresses)
        directory = root / (f"standby-{index}" if index else "standby")
        service_options += ["--standby", f"--quorum={quorum}", f"--data-dir={directory}"]
        if has_service and not service:
            service_options += [f"--run-id={run_id}"]
        # Without an active service, launchers take the group count from a standby.
        count = groups or find_stored_group_count(
            root, None if selected_groups else position.count, group_size
        )
        service_options += [f"--groups={count}"] if count else []
        host = parse_address(listen).host if listen else ""
        port = addresses[index].port if index < len(addresses) else 0
        listen_address = Address(host if host in ("0.0.0.0", "::") else "", port)
        template = ServiceSettings(listen_address, None, tuple(service_options))
        standby = template if index and not service else None
        if is_pool and members_per_machine:
            pool = PoolSettings(
                members_per_machine, template, standbys, health_check, health_check_interval
            )

    variables = {
        "EPOCHFENCE_DATA_DIR": data_directory and data_directory.absolute(),
        "EPOCHFENCE_HISTORY_DIR": history_directory and history_directory.absolute(),
        "EPOCHFENCE_TOKEN_FILE": token_file and token_file.absolute(),
        "EPOCHFENCE_ADVERTISE_HOST": advertise_host,
        "EPOCHFENCE_FAILURE_DOMAIN": failure_domain,
        "EPOCHFENCE_INTERFACES": interfaces,
        "EPOCHFENCE_RUN_ID": run_id,
        "EPOCHFENCE_PORT_RANGE": port_range,
        LOG_FORMAT_VARIABLE: log_format,
    }
    environment = {**os.environ, **{name: str(value) for name, value in variables.items() if value}}
    if token_file:
        environment.pop("EPOCHFENCE_TOKEN", None)
    is_json = log_format is options.LogFormat.JSON
    settings = LauncherSettings(
        command=tuple(command),
        environment=environment,
        quorum=addresses,
        service=service,
        standby=standby,
        token=token,
        run_id=run_id,
        group_count=group_count if has_service else groups,
        group_size=group_size,
        position=position,
        groups=tuple(selected_groups or ()),
        data_directory=data_directory,
        advertise_host=advertise_host,
        ports=ports,
        prefix_mode=prefix or (PrefixMode.NONE if is_json else PrefixMode.STDERR),
        log_format=log_format,
        export_directory=export_directory,
        restart_scope=restart_scope,
        max_restarts=max_restarts,
        allows_no_replica=allow_no_replica,
        silence_timeout=silence_timeout,
        connect_timeout=connect_timeout,
        drain_timeout=drain_timeout,
        export_interval=export_interval,
        export_keep=export_keep,
        export_interval_steps=export_every,
        is_export_weights_only=export_weights_only,
        failure_domain=failure_domain,
        pool=pool,
    )
    if pool is None:
        launcher = Launcher(settings)
    else:
        from epochfence.launcher.pool.launcher import PoolLauncher  # It imports numpy.

        launcher = PoolLauncher(settings, pool)
    with asyncio.Runner(loop_factory=create_event_loop) as runner:
        raise SystemExit(int(runner.run(launcher.run_job())))
