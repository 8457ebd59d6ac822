"""The inputs that say what the state's bytes mean: the sharding and the parameter groups."""

from collections.abc import Container, Iterable, Mapping
from itertools import groupby

import msgspec
import xxhash
from torch import Tensor, nn

from epochfence.protocol.inputs import LAYOUT_PREFIX
from epochfence.torch.model.parameters import MODEL_PREFIX, strip_wrappers, unwrap_model
from epochfence.torch.optim.optimizers import OptimizerArgument, Optimizers
from epochfence.torch.parallel.sharding import Sharding, describe_sharding

MAX_LISTED_PARAMETER_GROUPS = 8
_SHARDING_PREFIX = f"{LAYOUT_PREFIX}sharding."
_Encoding = tuple[list[Sharding], list[tuple[int, int]]]
"""The distinct shardings, and runs of (sharding index, tensor count) in name order."""


def _compute_digest(value: object) -> str:
    return xxhash.xxh3_64_hexdigest(msgspec.json.encode(value))


def _get_tensors(model: nn.Module) -> dict[str, Tensor]:
    """Return the parameters and the persistent buffers, sorted by name."""
    model = unwrap_model(model)
    tensors: dict[str, Tensor] = dict(model.named_parameters())
    for name, buffer in model.named_buffers():
        path, _, attribute = name.rpartition(".")
        if attribute not in model.get_submodule(path)._non_persistent_buffers_set:
            tensors[name] = buffer
    tensors = {MODEL_PREFIX + strip_wrappers(name): tensor for name, tensor in tensors.items()}
    return {name: tensors[name] for name in sorted(tensors)}


class ModelLayout:
    def __init__(self, model: nn.Module) -> None:
        self.tensors = _get_tensors(model)
        self.digest = self._compute_stage_digest(self.tensors)
        """Of the names and the unsharded shapes. It tells apart the stages of a pipeline."""
        self.tensor_parallel_ids = {
            id(parameter)
            for module in model.modules()
            if isinstance(module, nn.Linear | nn.Embedding)
            for parameter in module.parameters()
        }
        """Of the parameters that torch's tensor parallelism can split."""
        self._sharding_name = _SHARDING_PREFIX + self.digest
        self.parameter_groups_name = f"{LAYOUT_PREFIX}parameter_groups.{self.digest}"

    def describe_inputs(self, optimizer: OptimizerArgument | None) -> dict[str, str]:
        shardings = list(map(describe_sharding, self.tensors.values()))
        distinct = list(dict.fromkeys(shardings))
        runs = [(distinct.index(sharding), len(list(run))) for sharding, run in groupby(shardings)]
        inputs = {self._sharding_name: msgspec.json.encode((distinct, runs)).decode()}
        if optimizer is not None:
            inputs[self.parameter_groups_name] = self._describe_parameter_groups(optimizer)
        return inputs

    def _describe_parameter_groups(self, optimizer: OptimizerArgument) -> str:
        descriptions = []
        for group in Optimizers(optimizer).param_groups:
            ids = set(map(id, group["params"]))
            names = [name for name, tensor in self.tensors.items() if id(tensor) in ids]
            suffix = f" and {len(names) - 1} more ({_compute_digest(names)})" if names[1:] else ""
            descriptions.append("".join(names[:1]) + suffix)
        if len(descriptions) > MAX_LISTED_PARAMETER_GROUPS:
            descriptions[MAX_LISTED_PARAMETER_GROUPS:] = [f"... ({_compute_digest(descriptions)})"]
        return f"[{', '.join(descriptions)}]"

    @staticmethod
    def is_recorded(inputs: Mapping[str, str]) -> bool:
        return any(name.startswith(_SHARDING_PREFIX) for name in inputs)

    def may_equal(self, inputs: Mapping[str, str]) -> bool:
        """Return False if the job of `inputs` recorded another sharding or other stages."""
        return not self.is_recorded(inputs) or self.describe_inputs(None).items() <= inputs.items()

    def find_shardings(
        self, inputs: Mapping[str, str], stage_names: Container[str]
    ) -> dict[str, Sharding]:
        """Return how the job of `inputs` sharded the stage with the tensors `stage_names`."""
        names = [name for name in self.tensors if name in stage_names]
        if (text := inputs.get(_SHARDING_PREFIX + self._compute_stage_digest(names))) is None:
            return {}
        distinct, runs = msgspec.json.decode(text, type=_Encoding)
        shardings = (distinct[index] for index, count in runs for _ in range(count))
        return dict(zip(names, shardings, strict=True))

    def _compute_stage_digest(self, names: Iterable[str]) -> str:
        return _compute_digest([(name, list(self.tensors[name].shape)) for name in names])
