"""The Replica's schedulers, as one object with a `state_dict`."""

import copy
import inspect
from collections.abc import Collection
from typing import Any

from torch.optim import Optimizer
from torch.optim.lr_scheduler import ChainedScheduler, LambdaLR, LRScheduler, SequentialLR

from epochfence.errors import ConfigurationError
from epochfence.torch.auxiliary.scheduler_arguments import list_schedulers
from epochfence.torch.optim.optimizers import Optimizers


def _validate_scheduler(scheduler: object, optimizers: Optimizers) -> None:
    name = type(scheduler).__name__
    for method in ("step", "state_dict", "load_state_dict"):
        if not callable(getattr(scheduler, method, None)):
            raise ConfigurationError(f"scheduler is a {name}, which has no method {method}")
    owner = getattr(scheduler, "optimizer", optimizers.members[0])
    if owner in optimizers.containers:
        if not set(map(id, owner.param_groups)) <= set(map(id, optimizers.param_groups)):
            raise ConfigurationError(
                f"scheduler {name} changes param_groups of the container {type(owner).__name__}, "
                "which are not those of its members; create one scheduler per member"
            )
    elif owner not in optimizers.members:
        raise ConfigurationError(f"scheduler {name} belongs to another optimizer")


def needs_argument(scheduler: Any) -> bool:
    try:
        inspect.signature(scheduler.step).bind()
    except TypeError:
        return True
    return False


class Schedulers:
    def __init__(
        self, scheduler: object, optimizers: Optimizers, objects: Collection[object]
    ) -> None:
        """`objects` are saved in another way, and the loop may step those that are schedulers."""
        members = scheduler if isinstance(scheduler, list | tuple) else [scheduler]
        self.members: list[Any] = [member for member in members if member is not None]
        for member in self.members:
            _validate_scheduler(member, optimizers)
        self._optimizers = optimizers.members
        self.automatic = [member for member in self.members if not needs_argument(member)]
        """The loop steps the others, which read a metric."""
        self.saved = [*self.members, *(each for each in objects if isinstance(each, LRScheduler))]

    def get_state(self) -> Any:
        states = [member.state_dict() for member in self.members]
        return states if states[1:] else next(iter(states), None)

    def split_state(self, state: Any) -> list[tuple[Any, Any]]:
        """Return each member with its part of a result of `get_state`."""
        states = state if isinstance(state, list) else [] if state is None else [state]
        if len(states) != len(self.members):
            count = {0: "no scheduler", 1: "a scheduler"}.get(
                len(states), f"{len(states)} schedulers"
            )
            raise ConfigurationError(
                f"the saved state has {count}, but scheduler={self.members or None!r}"
            )
        return list(zip(self.members, states, strict=True))

    def load_state(self, state: Any) -> None:
        for member, member_state in self.split_state(state):
            member.load_state_dict(member_state)

    def _get_optimizer(self, scheduler: object) -> Optimizer:
        return getattr(scheduler, "optimizer", self._optimizers[0])

    def list_scheduled_groups(self) -> list[int]:
        """Return the indexes of the parameter groups whose optimizer has a scheduler."""
        ids = {id(group) for each in self.saved for group in self._get_optimizer(each).param_groups}
        groups = (group for optimizer in self._optimizers for group in optimizer.param_groups)
        return [index for index, group in enumerate(groups) if id(group) in ids]

    def may_read_options(self) -> bool:
        """Return False if the automatic schedulers are known to ignore the previous rate."""
        return not all(
            type(child) in (LambdaLR, SequentialLR, ChainedScheduler)
            for child in list_schedulers(self.automatic)
        )

    def set_base_lr(self, group: dict[str, Any], *, includes_automatic: bool = True) -> None:
        """A scheduler copies `initial_lr` only when it is created."""
        selected = [s for s in self.saved if includes_automatic or s not in self.automatic]
        for child in list_schedulers(selected):
            for index, other in enumerate(self._get_optimizer(child).param_groups):
                if other is group and (base_lrs := getattr(child, "base_lrs", None)):
                    base_lrs[index] = copy.deepcopy(group["initial_lr"])

    def step_automatic(self) -> None:
        for member in self.automatic:
            # Without this, torch warns of a scheduler that steps before its optimizer.
            vars(self._get_optimizer(member))["_opt_called"] = True
            member.step()
