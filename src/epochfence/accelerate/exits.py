"""How a script has left its loop. A generator gets the same GeneratorExit in each case."""

import dis
import inspect
import logging
import os
import sys
import traceback
from types import FrameType
from typing import NoReturn

from epochfence.errors import create_unsaved_change_error
from epochfence.frameworks.loop import FrameworkLoop

logger = logging.getLogger(__name__)


def is_leaving_loop(frame: FrameType | None) -> bool:
    """Return whether `frame` closes a generator by leaving its loop, and not by an exception.

    `break` and `return` pop the iterator in an instruction of their own. A wrapper that ends first,
    such as `zip` or `islice`, is popped by the loop's instruction, which hides its own exceptions.
    """
    while frame and frame.f_code.co_flags & inspect.CO_GENERATOR:  # A wrapper, such as tqdm.
        frame = frame.f_back
    instruction = frame and dis.opname[frame.f_code.co_code[frame.f_lasti]]
    return instruction in ("POP_TOP", "POP_ITER", "FOR_ITER", "END_FOR")


def exit_for_restart() -> NoReturn:
    """A `break` cannot be undone, and an exception cannot leave a generator's finalizer."""
    logger.error(
        "the script left its loop on a step that the job has undone; exiting with code 1, so that "
        "a restarted process decides on a saved step"
    )
    sys.stdout.flush()
    os._exit(1)


def exit_with_refusal() -> NoReturn:
    """A restarted process would `break` on the same batch."""
    error = create_unsaved_change_error(
        "the script left its loop after a batch that did not end its step, since this group has "
        "several batches per step; decide only if accelerator.sync_gradients is true after "
        "optimizer.step()"
    )
    traceback.print_exception(error)
    sys.stdout.flush()
    os._exit(1)


def leave_at_exit(loop: FrameworkLoop) -> None:
    """An `atexit` function cannot read the exit code, so an open loop counts as a crash."""
    if loop.step is not None and not hasattr(sys, "last_value"):  # No traceback names the cause.
        logger.error(
            "the script exits before the end of its loop over iter_epochs, which counts as a "
            "crash; to end the run by an exit with code 0, wrap that loop in "
            "`with accelerator.join_job():`"
        )
    loop.leave_job(SystemExit(1))
