"""Edits a function of the production code for the duration of a test."""

import inspect
import textwrap


def replace_source(monkeypatch, function, original: str, replacement: str) -> None:
    source = textwrap.dedent(inspect.getsource(function)).removeprefix("@staticmethod\n")
    assert original in source
    namespace = {}
    exec(source.replace(original, replacement), dict(function.__globals__), namespace)
    monkeypatch.setattr(function, "__code__", namespace[function.__name__].__code__)
