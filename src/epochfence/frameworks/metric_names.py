"""The option `batch_independent_metrics` of the Lightning and Accelerate integrations."""

from collections.abc import Collection

from epochfence.errors import ConfigurationError


def validate_metric_names(names: object) -> frozenset[str]:
    if isinstance(names, str) or not (
        isinstance(names, Collection) and all(isinstance(name, str) for name in names)
    ):
        raise ConfigurationError(f"batch_independent_metrics={names!r} is not a list of names")
    return frozenset(names)
