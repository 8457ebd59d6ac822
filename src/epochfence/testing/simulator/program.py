"""The structure of a simulated member's program."""

from typing import NamedTuple


class ProgramSettings(NamedTuple):
    iteration_length: int | None = None
    """Each `iter_steps` call ends at a multiple of this. None for one call."""
    evaluation_seconds: float = 0.0
    """The work after each call, while the Replica is open."""
    stages: tuple[str, ...] = ()
    """The program has opened these stages, and the last one is that of the simulated Replica."""

    def get_next_target(self, step: int, final_step: int) -> int:
        """Return the argument of the `iter_steps` call that follows saved step `step`."""
        if self.iteration_length is None:
            return final_step
        return min(final_step, (step // self.iteration_length + 1) * self.iteration_length)


def select_program(seed: int, group: int) -> ProgramSettings:
    """Two of seven seeds have several calls, and in one of these group 0 evaluates."""
    if seed % 7 < 5:
        return ProgramSettings()
    return ProgramSettings(3 + seed // 7 % 8, 0.7 if (seed % 7, group) == (6, 0) else 0.0)
