"""The standby that a launcher runs, so that the job outlives the machine of its service."""

import asyncio
import logging
from contextlib import ExitStack, suppress

from epochfence.errors import ConfigurationError, RefusedError
from epochfence.group.dialer import LocalHostFinder
from epochfence.launcher.environment import reserve_port
from epochfence.launcher.errors import CommandError
from epochfence.launcher.service import ServiceSupervisor
from epochfence.launcher.settings import LauncherSettings, ServiceSettings
from epochfence.protocol.discovery import GetServiceInfo
from epochfence.protocol.records import Address
from epochfence.transport.client import fetch_service_info

logger = logging.getLogger(__name__)
FIRST_RETRY_SECONDS = 2.0
MAX_RETRY_SECONDS = 300.0


class StandbySupervisor:
    def __init__(self, settings: LauncherSettings, standby: ServiceSettings) -> None:
        self._settings, self._standby = settings, standby
        self.address: Address | None = None
        self._supervisor: ServiceSupervisor | None = None

    def start_shutdown(self) -> None:
        if self._supervisor:
            self._supervisor.start_shutdown()

    @property
    def is_listed(self) -> bool:
        """Whether `--quorum` names it, so that it is found without an active service."""
        return self._standby.listen.port != 0

    async def supervise_standby(self) -> None:
        """Run until cancelled. The job goes on while the standby cannot start."""
        delay = FIRST_RETRY_SECONDS
        while True:
            try:
                await self._run_standby()
            except (CommandError, ConfigurationError) as error:
                self.address = None
                logger.warning(
                    "continuing without a standby on this machine for %g s: %s", delay, error
                )
            await asyncio.sleep(delay)
            delay = min(2 * delay, MAX_RETRY_SECONDS)

    async def _run_standby(self) -> None:
        settings, listen = self._settings, self._standby.listen
        finder = LocalHostFinder(settings.quorum, settings.token, settings.advertise_host)
        host = await finder.wait_for_host_async()
        with ExitStack() as stack:
            port = self.address.port if self.address else listen.port
            if not port:
                port = stack.enter_context(reserve_port(settings.ports)).getsockname()[1]
            self.address = Address(host, port)
            address = Address(listen.host or host, port)
            service = ServiceSettings(address, None, self._standby.arguments)
            self._supervisor = ServiceSupervisor(settings, service, "standby")
            await self._supervisor.supervise_service()

    async def has_taken_over(self) -> bool:
        info = None
        if self.address:
            with suppress(RefusedError):
                token = self._settings.token
                info = await fetch_service_info(self.address, token, GetServiceInfo())
        return info is not None and info.is_active
