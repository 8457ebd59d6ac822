"""`epochfence convert`: an export as a Hugging Face model directory."""

from pathlib import Path
from typing import Annotated

import typer

from epochfence.errors import ConfigurationError
from epochfence.monitoring.text import escape_control_characters


def convert_export(
    export: Annotated[Path, typer.Argument(help="An export of a PyTorch job.")],
    output: Annotated[Path, typer.Option("--output", "-o", help="A new directory.")],
    config: Annotated[
        str, typer.Option(help="The model's config.json, its directory, or its name on the Hub.")
    ],
    model_class: Annotated[
        str | None, typer.Option(help="A class of transformers, if not the configuration's.")
    ] = None,
) -> None:
    """Join an export's weights into a directory that from_pretrained reads."""
    try:
        from epochfence.transformers import pretrained
    except ModuleNotFoundError as error:
        raise ConfigurationError(f"convert needs the transformers extra: {error}") from error
    info = pretrained.convert_export(export, output, config, model_class)
    print(escape_control_characters(f"wrote step {info.step} of job {info.job_id} to {output}"))
