"""The Replica's schedulers, as one object with a `state_dict`."""

import gc
import inspect
from collections.abc import Collection, Sequence
from typing import Any

from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from epochfence.errors import ConfigurationError
from epochfence.torch.scheduler_arguments import list_schedulers


def _validate_scheduler(scheduler: object, optimizers: Sequence[Optimizer]) -> None:
    name = type(scheduler).__name__
    for method in ("step", "state_dict", "load_state_dict"):
        if not callable(getattr(scheduler, method, None)):
            raise ConfigurationError(f"scheduler is a {name}, which has no method {method}")
    if getattr(scheduler, "optimizer", optimizers[0]) not in optimizers:
        raise ConfigurationError(f"scheduler {name} belongs to another optimizer")


def _needs_argument(scheduler: Any) -> bool:
    try:
        inspect.signature(scheduler.step).bind()
    except TypeError:
        return True
    return False


def _find_unsaved_schedulers(
    optimizers: Sequence[Optimizer], schedulers: list[Any], objects: Collection[object]
) -> list[LRScheduler]:
    """An optimizer has no reference to its schedulers, but each of them sets `initial_lr`."""
    has_wrapper = not all(isinstance(scheduler, LRScheduler) for scheduler in schedulers)
    if has_wrapper or not any("initial_lr" in each.param_groups[0] for each in optimizers):
        return []
    saved = list_schedulers([*schedulers, *(o for o in objects if isinstance(o, LRScheduler))])
    saved_ids = {id(value) for child in saved for value in (child, *vars(child).values())}
    return [
        value
        for value in gc.get_objects()
        if issubclass(type(value), LRScheduler)
        and getattr(value, "optimizer", None) in optimizers
        and id(value) not in saved_ids
    ]


class Schedulers:
    def __init__(
        self, scheduler: object, optimizers: Sequence[Optimizer], objects: Collection[object]
    ) -> None:
        """`objects` are saved in another way, and the loop may step those that are schedulers."""
        members = scheduler if isinstance(scheduler, list | tuple) else [scheduler]
        self.members: list[Any] = [member for member in members if member is not None]
        for member in self.members:
            _validate_scheduler(member, optimizers)
        self._optimizers = optimizers
        self.automatic = [member for member in self.members if not _needs_argument(member)]
        """The loop steps the others, which read a metric."""
        self._unsaved = [
            (other, getattr(other, "last_epoch", None))
            for other in _find_unsaved_schedulers(optimizers, self.members, objects)
        ]

    def get_state(self) -> Any:
        for other, last_epoch in self._unsaved:
            if getattr(other, "last_epoch", None) != last_epoch:
                raise ConfigurationError(
                    f"scheduler {type(other).__name__} stepped, but is not saved; pass the "
                    "scheduler to Replica and do not call scheduler.step(), or put it in state="
                )
        states = [member.state_dict() for member in self.members]
        return states if states[1:] else next(iter(states), None)

    def load_state(self, state: Any) -> None:
        states = state if isinstance(state, list) else [] if state is None else [state]
        if len(states) != len(self.members):
            count = {0: "no scheduler", 1: "a scheduler"}.get(
                len(states), f"{len(states)} schedulers"
            )
            raise ConfigurationError(
                f"the saved state has {count}, but scheduler={self.members or None!r}"
            )
        for member, member_state in zip(self.members, states, strict=True):
            member.load_state_dict(member_state)

    def set_base_lr(self, group: dict[str, Any]) -> None:
        """A scheduler copies `initial_lr` only when it is created."""
        for child in list_schedulers(self.members):
            optimizer = getattr(child, "optimizer", self._optimizers[0])
            for index, other in enumerate(optimizer.param_groups):
                if other is group and (base_lrs := getattr(child, "base_lrs", None)):
                    base_lrs[index] = group["initial_lr"]

    def step_automatic(self) -> None:
        for member in self.automatic:
            # Without this, torch warns of a scheduler that steps before its optimizer.
            vars(getattr(member, "optimizer", self._optimizers[0]))["_opt_called"] = True
            member.step()
