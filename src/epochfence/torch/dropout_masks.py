"""Refuses one dropout mask for the different parts of an activation that a group has split."""

import math
from collections.abc import Sequence
from contextlib import ExitStack
from typing import Any

import torch.distributed
import xxhash
from torch.nn import functional
from torch.overrides import TorchFunctionMode

from epochfence.errors import ConfigurationError
from epochfence.torch.parallelism import summarize_tensor
from epochfence.torch.tensors import get_local_tensor

MAX_RELATIVE_DIFFERENCE = 0.05
"""Replicas of an activation may differ by rounding errors. Its parts differ by far more."""
_DROPOUT_FUNCTIONS = (
    *(functional.dropout, functional.dropout1d, functional.dropout2d, functional.dropout3d),
    *(functional.alpha_dropout, functional.feature_alpha_dropout, torch.dropout),
    functional.scaled_dot_product_attention,
)


def _compute_generator_digest() -> int:
    return xxhash.xxh3_64_intdigest(torch.get_rng_state().numpy().tobytes())


class DropoutMaskGuard(TorchFunctionMode):
    """Observes a process's first step, and compares its dropout calls within `process_groups`."""

    def __init__(self, process_groups: Sequence["torch.distributed.ProcessGroup"]) -> None:
        self._process_groups = process_groups
        self._summaries: dict[int, list[float]] = {}
        """Each call's input is summarized under the digest of the generator's prior state."""
        self._observation = ExitStack()

    def begin_observation(self) -> None:
        if self._process_groups:
            self._summaries = {}
            self._observation.enter_context(self)

    def end_observation(self) -> None:
        self._observation.close()

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        if torch.compiler.is_compiling() or func not in _DROPOUT_FUNCTIONS:
            return func(*args, **kwargs)
        tensor = args[0] if args else kwargs.get("input", kwargs.get("query"))
        digest = _compute_generator_digest()
        summary = summarize_tensor(get_local_tensor(tensor.detach()))[1:].tolist()
        result = func(*args, **kwargs)
        if _compute_generator_digest() != digest:
            self._summaries.setdefault(digest, summary)
        return result

    def check_masks(self) -> None:
        """Raise if two ranks drew from equal generator states for different inputs."""
        self.end_observation()
        process_groups, self._process_groups = self._process_groups, []
        pairs = []
        for group in process_groups:
            gathered = [self._summaries] * group.size()
            torch.distributed.all_gather_object(gathered, self._summaries, group)
            for other in gathered:
                pairs += [(own, other[key]) for key, own in self._summaries.items() if key in other]
        if any(math.dist(a, b) > MAX_RELATIVE_DIFFERENCE * math.hypot(*a) for a, b in pairs):
            raise ConfigurationError(
                "dropout drew one mask for different parts of an activation, since ranks that "
                "share samples have one seed; run it inside torch.random.fork_rng(), after "
                "torch.manual_seed(seed + rank) with a seed that is drawn before the fork, or "
                "pass allow_shared_dropout_masks=True"
            )
