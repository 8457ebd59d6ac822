"""Lets a framework call `eval()` and `train()` of a schedule-free optimizer inside a step."""

from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack
from functools import partial
from typing import Any

from epochfence.frameworks.start_hooks import suspend_hook_guard


def _call_method(owner: object, name: str, *arguments: Any, **keywords: Any) -> object:
    return getattr(owner, name)(*arguments, **keywords)


def forward_mode_calls(wrapper: object, optimizer: object) -> None:
    """A `wrapper` that inherits from the optimizer's class would bypass `EvaluationMode`."""
    for name in ("eval", "train"):
        if callable(getattr(optimizer, name, None)):
            vars(wrapper)[name] = partial(_call_method, optimizer, name)


class EvaluationMode:
    """It lasts from an optimizer's `eval()` until any `train()` or `restore_weights`."""

    def __init__(
        self,
        optimizers: list[Any],
        allow_evaluation: Callable[[], AbstractContextManager[object] | None],
    ) -> None:
        """`allow_evaluation` returns None where the job must not intercept the call."""
        self._optimizers, self._allow_evaluation = optimizers, allow_evaluation
        self._context = ExitStack()
        self._evaluations: list[Callable[[], object]] = []
        """The calls of `eval()` that are in effect."""
        self._replaced: list[tuple[Any, dict[str, Any]]] = []

    def wrap_methods(self) -> None:
        for optimizer in self._optimizers:
            attributes = vars(optimizer)
            own = {name: attributes[name] for name in ("eval", "train") if name in attributes}
            self._replaced.append((optimizer, own))
            attributes["eval"] = partial(self._call_eval, optimizer.eval)
            attributes["train"] = partial(self._call_train, optimizer.train)

    def unwrap_methods(self) -> None:
        while self._replaced:
            optimizer, own = self._replaced.pop()
            del optimizer.eval, optimizer.train
            vars(optimizer).update(own)

    def _call_eval(self, method: Callable[..., object], *arguments: Any, **keywords: Any) -> object:
        call = partial(method, *arguments, **keywords)
        if (context := self._allow_evaluation()) is not None:
            if not self._evaluations:
                self._context.enter_context(context)
            self._evaluations.append(call)
        return call()

    @suspend_hook_guard()
    def _call_train(
        self, method: Callable[..., object], *arguments: Any, **keywords: Any
    ) -> object:
        self.restore_weights()
        return method(*arguments, **keywords)

    def restore_weights(self) -> list[Callable[[], object]]:
        """Return to the job's exact weights, and return the calls that this has undone."""
        evaluations, self._evaluations = self._evaluations, []
        if evaluations:
            self._context.close()
        return evaluations
