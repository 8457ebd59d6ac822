"""Paths that the torchtitan tests share."""

from pathlib import Path

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples"
CONFIG_OPTION = f"--job.config_file={EXAMPLE_DIRECTORY / 'torchtitan_debug.toml'}"
