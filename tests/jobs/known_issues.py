"""Expected failures for docs/known-issues.md. A failed setup still fails such a test."""

import pytest


class BrokenPromiseError(Exception):
    """The only exception that `mark_known_issue` accepts."""


def mark_known_issue(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason=reason)


def parametrize_trigger(name: str, control: object, trigger: object, reason: str):
    """The test must pass with `name=control`, and is a known issue with `name=trigger`."""
    triggered = pytest.param(trigger, marks=mark_known_issue(reason), id="trigger")
    return pytest.mark.parametrize(name, [pytest.param(control, id="control"), triggered])


def check_promise(is_satisfied: object, observed: object = "") -> None:
    if not is_satisfied:
        raise BrokenPromiseError(observed)
