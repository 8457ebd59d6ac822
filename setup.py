"""Builds each C file as an extension module. pyproject.toml has the rest of the configuration."""

from pathlib import Path

from setuptools import Extension, setup

setup(
    ext_modules=[
        Extension(
            ".".join(path.with_suffix("").parts[1:]),
            [str(path)],
            depends=[str(header) for header in sorted(Path("src").rglob("*.h"))],
            extra_compile_args=[
                "-O3",
                "-ffp-contract=off",
                "-fno-math-errno",
                "-fno-trapping-math",
            ],
        )
        for path in sorted(Path("src").rglob("*.c"))
    ]
)
