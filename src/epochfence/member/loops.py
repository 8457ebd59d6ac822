"""Keeps a loop from computing the steps of an earlier loop after a rollback."""

from epochfence.errors import RestartRequiredError
from epochfence.protocol.records import NO_STEP


class LoopHistory:
    """The steps that belong to the earlier `iter_steps` loops of one Replica.

    A restarted process computes those steps in those loops, whose code or dataset may differ.
    """

    def __init__(self) -> None:
        self._ended_step = NO_STEP
        self._last_yield: tuple[int, str | None] = (NO_STEP, None)
        """The last yielded step and its job id."""
        self._last_earlier_yield: tuple[int, str | None] = (NO_STEP, None)

    def begin_loop(self) -> None:
        self._last_earlier_yield = self._last_yield

    def end_loop(self, step: int) -> None:
        """`step` is the state's, from which the program may choose its next loop.

        After a restart, it exceeds the loop's `final_step`.
        """
        self._ended_step = max(self._ended_step, step)

    def begin_step(self, step: int, job_id: str | None) -> None:
        """Raise RestartRequiredError if the job has returned to `step` of an earlier loop."""
        earlier_step, earlier_job_id = self._last_earlier_yield
        # Under the same id, an abort repeats the last steps of a loop that `break` has left.
        boundary = max(self._ended_step, NO_STEP if job_id == earlier_job_id else earlier_step)
        if step <= boundary:
            raise RestartRequiredError(
                f"job {job_id} has returned to step {step}, but this program has left the loop "
                f"of the steps up to {boundary}; restart the program, so that it repeats that "
                "loop. `epochfence run` does so by itself"
            )
        self._last_yield = (step, job_id)
