PYTHON ?= python3
VENV ?= .venv
BIN := $(VENV)/bin
# The tested release. Pass TORCH=torch for the newest one.
TORCH ?= torch==2.13.0
# A multi-process test averages under two cores, and needs more while its processes start.
TEST_WORKERS ?= $(shell cores=$$(env -u OMP_NUM_THREADS nproc); echo $$((cores < 4 ? 1 : cores > 32 ? 16 : cores / 2)))

BUILD_INPUTS := pyproject.toml setup.py $(wildcard src/epochfence/*/*.[ch])

# The tests of s3:// URLs start this server, and are skipped without it.
MINIO := $(VENV)/s3-server/bin/minio
MINIO_VERSION := 2025.01.20.14.49.07

.PHONY: demo test lint setup s3-server

demo: $(VENV)/.installed
	$(BIN)/epochfence demo $(DEMO_ARGS)

test: $(VENV)/.installed-test
	@test -x $(MINIO) || command -v minio >/dev/null || echo 'The S3 tests are skipped. Run `make s3-server` to include them.'
	$(BIN)/python -m pytest -n $(TEST_WORKERS) --dist worksteal --maxfail=20 $(TEST_ARGS)

lint: $(VENV)/.installed-test
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports --no-cache

setup: $(VENV)/.installed-test

s3-server: $(MINIO)

$(MINIO): | $(BIN)/python
	@command -v micromamba >/dev/null || { echo 'Install micromamba, or put minio on PATH.' >&2; exit 1; }
	micromamba create --yes --quiet --prefix $(abspath $(VENV))/s3-server --channel conda-forge minio-server=$(MINIO_VERSION)

$(BIN)/python:
	@$(PYTHON) -c 'import sys; sys.version_info >= (3, 11) or sys.exit("Python 3.11 or newer is required; pass PYTHON=")'
	$(PYTHON) -m venv $(VENV)

$(VENV)/.installed: $(BUILD_INPUTS) | $(BIN)/python
	$(BIN)/python -m pip install --quiet --disable-pip-version-check --editable .
	@touch $@

$(VENV)/.installed-test: $(BUILD_INPUTS) | $(BIN)/python
	$(BIN)/python -m pip install --quiet --disable-pip-version-check '$(TORCH)' --editable '.[dev]'
	@touch $@ $(VENV)/.installed
