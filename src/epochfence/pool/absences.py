"""Decides for how long a machine may be silent before the pool gives its position away.

A probe without an answer shows only that the launcher, the network or the service is slow. The
short timeout therefore needs other evidence, and the delays of other answers extend it.
"""

import heapq

from epochfence.pool.machines import Machine

ABSENCE_SECONDS = 2.5
"""This applies if the connection has closed, or the job has lost the machine's members."""
UNCONFIRMED_ABSENCE_SECONDS = 10.0
"""This applies to a position whose members start or heal, so that no step waits for them."""
MAX_ABSENCE_SECONDS = 30.0
DELAY_FACTOR = 3
DELAY_WINDOW_SECONDS = 10.0


class AnswerDelays:
    """The longest recent delay of each machine that is slow enough to extend a timeout."""

    def __init__(self) -> None:
        self._delays: dict[str, tuple[float, float]] = {}
        """By machine id, the delay and the time of that answer."""
        self._common_seconds = 0.0
        """At least two machines have had this delay, so it is no fault of one of them."""

    def _get_delay(self, machine: Machine) -> float:
        return self._delays.get(machine.id, (0.0, 0.0))[0]

    def record_answer(self, machine: Machine, seconds: float, now: float) -> None:
        if DELAY_FACTOR * seconds > ABSENCE_SECONDS:
            self._delays[machine.id] = (max(seconds, self._get_delay(machine)), now)

    def review_delays(self, now: float) -> None:
        oldest = now - DELAY_WINDOW_SECONDS
        self._delays = {name: each for name, each in self._delays.items() if each[1] >= oldest}
        longest = heapq.nlargest(2, (seconds for seconds, _ in self._delays.values()))
        self._common_seconds = longest[1] if len(longest) > 1 else 0.0

    def get_timeout(self, machine: Machine) -> float:
        if machine.connection is None:
            return ABSENCE_SECONDS
        is_confirmed = machine.position is None or machine.has_trained_members
        minimum = ABSENCE_SECONDS if is_confirmed else UNCONFIRMED_ABSENCE_SECONDS
        delay = max(self._common_seconds, self._get_delay(machine))
        return max(minimum, min(DELAY_FACTOR * delay, MAX_ABSENCE_SECONDS))
