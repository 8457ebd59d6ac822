"""The simulated shell of a voter."""

import itertools
from functools import partial
from typing import TYPE_CHECKING

from epochfence.group.context import Persist, SendToService
from epochfence.group.session import LeaderIdentity
from epochfence.group.voter import VoterEffect, VoterMachine
from epochfence.protocol.records import HardState
from epochfence.protocol.service_messages import FromService
from epochfence.testing.simulator.data_model import Disk
from epochfence.testing.simulator.service import ServiceProcess
from epochfence.testing.simulator.world import Endpoint, Process, connect_processes

if TYPE_CHECKING:
    from epochfence.testing.simulator.pool.job import PoolJob

DIAL_INTERVAL_SECONDS = 0.5
ANSWER_TIMEOUT_SECONDS = 10.0


class VoterProcess(Process):
    def __init__(self, job: "PoolJob", host: str, identity: LeaderIdentity, disk: Disk) -> None:
        super().__init__(job.world, f"voter of group {identity.group} on {host}", host)
        self._job, self._disk = job, disk
        self._machine = VoterMachine(identity, disk.membership, disk.progress)
        self._session_ids = itertools.count()
        self._endpoints: dict[int, Endpoint] = {}
        self._sessions: dict[ServiceProcess, tuple[int, float]] = {}
        """These are the last session with each service, and the time of its start."""
        self._effects: list[VoterEffect] = []
        self._dial_services()

    def _dial_services(self) -> None:
        self.schedule_action(DIAL_INTERVAL_SECONDS, self._dial_services)
        now = self.world.now
        for service in self._job.iter_services():
            session, opened_at = self._sessions.get(service, (-1, 0.0))
            if session in self._endpoints:
                is_overdue = now - opened_at > ANSWER_TIMEOUT_SECONDS
                if is_overdue and not self._machine.is_served_by(session, now):
                    self._close_session(session)
            elif endpoints := connect_processes(self, service):
                session = next(self._session_ids)
                self._sessions[service], self._endpoints[session] = (session, now), endpoints[0]
                endpoints[0].on_message = partial(self._handle_message, session)
                endpoints[0].on_close = partial(self._close_session, session)
                service.accept_connection(endpoints[1])
                endpoints[0].send_message(self._machine.create_hello(now))

    def _close_session(self, session: int) -> None:
        if endpoint := self._endpoints.pop(session, None):
            endpoint.close()
        self._machine.handle_session_closed(session)

    def _handle_message(self, session: int, message: FromService) -> None:
        is_writing = bool(self._effects)
        self._effects += self._machine.handle_message(session, message, self.world.now)
        if not is_writing:
            self._execute_effects()

    def _complete_write(self) -> None:
        effect = self._effects.pop(0)
        assert isinstance(effect, Persist) and isinstance(effect.memory, HardState)
        self._job.invariants.check_term(self.name, effect.memory.term, self._disk.membership.term)
        self._disk.membership = effect.memory
        self._execute_effects()

    def _execute_effects(self) -> None:
        while self._effects:
            if isinstance(effect := self._effects[0], Persist):
                self.schedule_action(self.world.draw_delay(), self._complete_write)
                return
            del self._effects[0]
            if not isinstance(effect, SendToService):
                self._close_session(effect.session)
            elif endpoint := self._endpoints.get(effect.session):
                endpoint.send_message(effect.message)
