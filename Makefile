PYTHON ?= python3
BIN := .venv/bin
INSTALL := $(BIN)/pip install --quiet --disable-pip-version-check -c constraints.txt --editable
# Each worker may run a cluster, so more than this many only compete with one another.
MAX_TEST_WORKERS := 8

export OPENBLAS_NUM_THREADS := 1

.PHONY: demo test lint

demo: .venv/.runtime
	$(BIN)/choiceledger demo

# Compiling first keeps every worker from compiling the same kernels and, where
# PYTHONDONTWRITEBYTECODE is set, every process of every cluster from compiling the same modules.
test: .venv/.development
	$(BIN)/python -m compileall -q src
	$(BIN)/python -c 'from choiceledger.tasks.resident_vectors import warm_up; warm_up()'
	$(BIN)/pytest --numprocesses "$$(nproc 2>/dev/null || echo 2)" \
		--maxprocesses $(MAX_TEST_WORKERS) --dist loadfile

lint: .venv/.development
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

.venv/.runtime: pyproject.toml constraints.txt
	$(PYTHON) -m venv .venv
	$(INSTALL) .
	touch $@

.venv/.development: .venv/.runtime
	$(INSTALL) '.[dev]'
	touch $@
