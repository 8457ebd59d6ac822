"""Where the program of a torch Replica is in its training loop."""

from enum import Enum, auto


class LoopPhase(Enum):
    """Each request for a step leads to WAITING, and then to COMPUTING or ENDED."""

    BEFORE_LOOP = auto()
    """No step was requested yet, so the program may still freeze parameters and add options."""
    WAITING = auto()
    """The last step is submitted, or the request for the next one has not returned."""
    COMPUTING = auto()
    """A step was yielded and is unsubmitted. It stays so after a `break`."""
    ENDED = auto()
    """An iteration has reached its final step. Another one may follow."""
