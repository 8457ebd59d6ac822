PYTHON ?= python3
VENV ?= .venv
BIN := $(VENV)/bin
# The tested release. Pass TORCH=torch for the newest one.
TORCH ?= torch==2.13.0
# A multi-process test averages under two cores, and needs more while its processes start.
TEST_WORKERS ?= $(shell cores=$$(env -u OMP_NUM_THREADS nproc); echo $$((cores < 4 ? 1 : cores > 32 ? 16 : cores / 2)))

BUILD_INPUTS := pyproject.toml setup.py $(wildcard src/epochfence/*/*.[ch])

.PHONY: demo test lint setup

demo: $(VENV)/.installed
	$(BIN)/epochfence demo $(DEMO_ARGS)

test: $(VENV)/.installed-test
	$(BIN)/python -m pytest -n $(TEST_WORKERS) --dist worksteal --maxfail=20 $(TEST_ARGS)

lint: $(VENV)/.installed-test
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports --no-cache

setup: $(VENV)/.installed-test

$(BIN)/python:
	@$(PYTHON) -c 'import sys; sys.version_info >= (3, 11) or sys.exit("Python 3.11 or newer is required; pass PYTHON=")'
	$(PYTHON) -m venv $(VENV)

$(VENV)/.installed: $(BUILD_INPUTS) | $(BIN)/python
	$(BIN)/python -m pip install --quiet --disable-pip-version-check --editable .
	@touch $@

$(VENV)/.installed-test: $(BUILD_INPUTS) | $(BIN)/python
	$(BIN)/python -m pip install --quiet --disable-pip-version-check '$(TORCH)' --editable '.[dev]'
	@touch $@ $(VENV)/.installed
