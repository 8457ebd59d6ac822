"""Converts an export to a directory that `transformers`' `from_pretrained` reads."""

import tempfile
from pathlib import Path
from typing import Any

import torch
import transformers
from transformers.utils import GENERATION_CONFIG_NAME
from transformers.utils.hub import cached_file

from epochfence.checkpoint.file import read_metadata
from epochfence.checkpoint.info import ExportInfo
from epochfence.errors import ConfigurationError
from epochfence.frameworks.work_directory import sync_parents, sync_tree
from epochfence.torch.export import load_export
from epochfence.torch.model.parameters import strip_wrappers
from epochfence.torch.parallel.layout_inputs import ModelLayout


def _create_model(config_source: str, class_name: str | None) -> Any:
    try:
        config = transformers.AutoConfig.from_pretrained(config_source, trust_remote_code=False)
    except Exception as error:  # The validation of a field raises a direct subclass.
        raise ConfigurationError(f"cannot read --config={config_source}: {error}") from error
    if not (class_name := class_name or next(iter(config.architectures or ()), None)):
        raise ConfigurationError(
            f"--config={config_source} has no architectures; pass --model-class"
        )
    model_class = getattr(transformers, class_name, None)
    if not (
        isinstance(model_class, type) and issubclass(model_class, transformers.PreTrainedModel)
    ):
        raise ConfigurationError(
            f"transformers has no model class {class_name!r}; name one architecture, such as "
            "GPT2LMHeadModel"
        )
    try:
        return model_class(config)
    except Exception as error:
        raise ConfigurationError(
            f"cannot create a {class_name} from the {type(config).__name__} of "
            f"--config={config_source}: {error}"
        ) from error


def _load_generation_config(model: Any, config_source: str) -> None:
    """`config_source` is a model's name, its directory or its config.json."""
    source = str(Path(config_source).parent) if Path(config_source).is_file() else config_source
    try:
        if cached_file(source, GENERATION_CONFIG_NAME, _raise_exceptions_for_missing_entries=False):
            model.generation_config = transformers.GenerationConfig.from_pretrained(source)
    except Exception as error:
        raise ConfigurationError(
            f"cannot read {GENERATION_CONFIG_NAME} of --config={config_source}: {error}"
        ) from error


def convert_export(
    path: Path, output_directory: Path, config_source: str, class_name: str | None = None
) -> ExportInfo:
    """Write the weights of export `path`, in their dtypes, with the model's configuration."""
    if output_directory.exists():
        raise ConfigurationError(f"--output={output_directory} exists; name a new directory")
    _, info = read_metadata(path, 0)
    dtypes = {
        strip_wrappers(spec.name): spec.dtype
        for rank in range(len(info.checksums))
        for spec in read_metadata(path, rank)[0]
    }
    model = _create_model(config_source, class_name)
    if model.can_generate():
        _load_generation_config(model, config_source)
    for name, tensor in ModelLayout(model).tensors.items():
        if name in dtypes and tensor.is_floating_point():
            tensor.data = tensor.data.to(getattr(torch, dtypes[name]))
    load_export(path, model)
    output_directory.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=output_directory.parent) as partial_directory:
        model.save_pretrained(Path(partial_directory, "model"))
        sync_tree(Path(partial_directory))
        Path(partial_directory, "model").rename(output_directory)
    sync_parents(output_directory)
    return info
