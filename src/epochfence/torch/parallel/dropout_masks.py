"""Refuses one dropout mask for the different parts of an activation that a group has split."""

import math
import threading
from collections.abc import Sequence
from contextlib import ExitStack
from typing import Any

import torch.distributed
import xxhash
from torch.nn import functional
from torch.overrides import TorchFunctionMode

from epochfence.errors import ConfigurationError
from epochfence.torch.device.dtensor_generators import has_shard_offsets
from epochfence.torch.device.generators import get_torch_generator_states
from epochfence.torch.parallel.parallelism import summarize_tensor
from epochfence.torch.tensors import get_local_tensor

MAX_RELATIVE_DIFFERENCE = 0.05
"""Replicas of an activation may differ by rounding errors. Its parts differ by far more."""
SAMPLE_ELEMENT_COUNT = 4096
"""At most twice as many elements of a result are compared, so the cost is independent of size."""
_DROPOUT_FUNCTIONS = (
    *(functional.dropout, functional.dropout1d, functional.dropout2d, functional.dropout3d),
    *(functional.alpha_dropout, functional.feature_alpha_dropout),
    *(torch.dropout, torch.dropout_, torch.native_dropout),
    *(torch.alpha_dropout, torch.feature_dropout, torch.feature_alpha_dropout),
    *(functional.scaled_dot_product_attention, functional.multi_head_attention_forward),
)
_RECURRENT_FUNCTIONS = (torch.lstm, torch.gru, torch.rnn_tanh, torch.rnn_relu)
"""They apply dropout between their layers. `torch.compile` leaves them uncompiled."""
_OBSERVED_FUNCTIONS = (*_DROPOUT_FUNCTIONS, *_RECURRENT_FUNCTIONS)
_SEEDING_ADVICE = (
    "run it inside torch.random.fork_rng(), after torch.manual_seed(seed + rank) with a seed that "
    "is drawn before the fork"
)
_compiled_dropout = threading.Event()
"""It is set once `torch.compile` has traced a call that draws a mask, until that is refused."""


def _record_compiled_dropout() -> bool:
    _compiled_dropout.set()
    return True


def _record_subgraph_dropout() -> bool:
    """No mode is active in the body of a traced `checkpoint`, so its graph is searched."""
    from torch._dynamo.symbolic_convert import InstructionTranslator

    for module in InstructionTranslator.current_tx().output.nn_modules.values():
        for node in module.graph.nodes if isinstance(module, torch.fx.GraphModule) else ():
            if _is_drawing_mask(node.target, node.args, node.kwargs):
                _compiled_dropout.set()
    return True


def _is_drawing_mask(function: Any, args: Any, kwargs: Any) -> bool:
    """Return whether a call of `function` applies dropout in training, with a probability."""
    if function not in _DROPOUT_FUNCTIONS:
        return False
    if function is functional.scaled_dot_product_attention:
        return bool(args[4] if len(args) > 4 else kwargs.get("dropout_p"))
    is_attention = function is functional.multi_head_attention_forward
    index, training_index, name = (10, 13, "dropout_p") if is_attention else (1, 2, "p")
    probability = args[index] if len(args) > index else kwargs.get(name, True)
    is_training = kwargs.get("training", kwargs.get("train", True))
    if len(args) > training_index:
        is_training = args[training_index]
    return bool(probability) and bool(is_training)


def _summarize_result(result: Any) -> list[float]:
    tensor = result[0] if isinstance(result, tuple) else result
    values = get_local_tensor(tensor.detach()).flatten()
    stride = (len(values) // SAMPLE_ELEMENT_COUNT) | 1  # An odd one visits all columns of 2^n.
    return summarize_tensor(values[::stride])[1:].tolist()


def _compute_generator_digests() -> list[int]:
    states = get_torch_generator_states()
    return [xxhash.xxh3_64_intdigest(state.numpy().tobytes()) for state in states]


class DropoutMaskGuard(TorchFunctionMode):
    """Observes each step, and compares its dropout calls within `process_groups`."""

    def __init__(self, process_groups: Sequence["torch.distributed.ProcessGroup"]) -> None:
        self._process_groups = process_groups
        self._summaries: dict[int, list[float]] = {}
        """Each call's result is summarized under the digest of the generator's prior state."""
        self._observation = ExitStack()
        if process_groups:  # The tracer calls these, so they neither enter nor break the graph.
            for function in (_record_compiled_dropout, _record_subgraph_dropout):
                torch.compiler.assume_constant_result(function)  # type: ignore[no-untyped-call]

    def begin_observation(self) -> None:
        if self._process_groups:
            self._summaries = {}
            self._observation.enter_context(self)

    def end_observation(self) -> None:
        self._observation.close()

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        if torch.compiler.is_dynamo_compiling():
            result = func(*args, **kwargs)
            if isinstance(func, torch._ops.HigherOrderOperator):
                _record_subgraph_dropout()
            elif _is_drawing_mask(func, args, kwargs):
                _record_compiled_dropout()
            return result
        if func not in _OBSERVED_FUNCTIONS or torch.compiler.is_compiling():
            return func(*args, **kwargs)
        if args and has_shard_offsets(args[0]):
            return func(*args, **kwargs)
        digests = _compute_generator_digests()
        result = func(*args, **kwargs)
        for digest, later_digest in zip(digests, _compute_generator_digests(), strict=False):
            if later_digest != digest and digest not in self._summaries:
                self._summaries[digest] = _summarize_result(result)
        return result

    def check_masks(self) -> None:
        """Raise if two ranks drew from equal generator states for different inputs."""
        self.end_observation()
        if self._process_groups and _compiled_dropout.is_set():
            _compiled_dropout.clear()
            raise ConfigurationError(
                "dropout runs under torch.compile, where the masks of ranks that share samples "
                f"cannot be compared; if its activation is split between them, {_SEEDING_ADVICE}; "
                "then, or if no such activation is split, pass allow_shared_dropout_masks=True"
            )
        pairs = []
        for group in self._process_groups:
            gathered = [self._summaries] * group.size()
            torch.distributed.all_gather_object(gathered, self._summaries, group)
            for other in gathered:
                pairs += [(own, other[key]) for key, own in self._summaries.items() if key in other]
        if any(math.dist(a, b) > MAX_RELATIVE_DIFFERENCE * math.hypot(*a) for a, b in pairs):
            raise ConfigurationError(
                "dropout drew one mask for different parts of an activation, since ranks that "
                f"share samples have one seed; {_SEEDING_ADVICE}, or pass "
                "allow_shared_dropout_masks=True"
            )
