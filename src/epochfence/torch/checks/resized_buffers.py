"""Explains the error of a module that resizes a buffer, as a quantization observer does."""

import traceback

from torch import nn

from epochfence.errors import ConfigurationError

_TORCH_MESSAGE = "Trying to resize storage that is not resizable"


def find_resize_refusal(error: BaseException | None) -> ConfigurationError | None:
    """The state has a fixed shape for each persistent buffer, and an array views its storage."""
    if not isinstance(error, RuntimeError) or _TORCH_MESSAGE not in str(error):
        return None
    owners = [frame.f_locals.get("self") for frame, _ in traceback.walk_tb(error.__traceback__)]
    if not owners or not isinstance(module := owners[-1], nn.Module):
        return None
    if next(module.buffers(), None) is None:
        return None
    return ConfigurationError(
        f"{type(module).__name__} resizes a buffer, but the shapes of the buffers were fixed when "
        "the Replica was created; run one forward pass before that, as after prepare_qat, with "
        "the same input in every group"
    )
